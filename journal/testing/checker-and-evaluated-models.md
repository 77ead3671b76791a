# The history checker took an intended 403 for a lost file

**Found by** the recorded history `tasks`, after [evaluated models were withheld](../privacy/evaluated-file-was-public.md). It reported those files under P1, R2 and R3.

**Fix.** `list_withheld_files` derives the files from the recorded versions: the weights and the optimizer state of an evaluation's version 0, and of a restored copy. The final read requires 403 for them. Rule T12 reports a 200, or a 404 for a version that a client has seen. Any other 403 remains an R2 or R3, including one for `latest` when no withheld version can have been the latest during that read.

**Test.** Eight planted errors in `list_withholding_errors`: two for a served model, and six for a wrong 403.
