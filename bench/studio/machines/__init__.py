"""A studio on hundreds of separate machines, and the table of where its time goes."""
