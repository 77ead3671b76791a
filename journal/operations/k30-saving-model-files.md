# Saving a model destroyed the previous file, or missed a link's target

**Found by** model testers, in three forms.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `nareva.save_weights(numpy.load("a.npz"), path)` called independent arrays views of one memory. | A lazy mapping returns temporary arrays, whose addresses are reused. | The mapping is read once, into a dictionary. |
| On a full disk it left an invalid file in place of the previous one. | It wrote in place. | It shares the reader's atomic replacement, which now keeps the file's mode. |
| `model export -o LINK` exited 0 and left the old model at the link's target. | A rename replaces the link. | `DurableFiles.write`, the Java reader and the Python package follow links first. They refuse a device or a pipe, which a rename would have deleted. |

**Tests.** `test_save_weights.py` and `DurableFilesLinkTest`.
