"""Directed rounds for long-term use: members leave, laptops sleep and disks fill."""
