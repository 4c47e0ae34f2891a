# A reused output directory kept the earlier run's drop samples

**Found by:** An independent tester, a model.

**How it showed:** A second `tfb-cluster run` into one directory failed with errors such as "at -54.74 s, the output of status shows no active drops".

**Cause:** `drop_samples.jsonl` is opened for appending, and was not among the files that a run deletes first.

**Fix:** It is deleted with the others.

**Tests:** `test_output_directory_is_reused_but_foreign_files_are_kept`.
