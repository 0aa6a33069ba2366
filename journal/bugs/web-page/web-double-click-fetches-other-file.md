# A double click fetched another file with the same name

**Found by.** A test of the web page, in Chromium.

**Symptom.** A share that arrived between the two clicks moved the rows, and the dialog did not show the difference.

**Cause.** Each click selected the row at its position.

**Fix.** Only the first press selects, and the selection follows its file. The dialog shows the sharer, the time and the ID.

**Test.** `test_double_click_fetches_the_first_clicked_file_although_the_rows_move`.

**Alternatives and wrong guesses.** Keying the rows by file would not help, because the second click hits whatever is under
the pointer.

**Cost.** None.
