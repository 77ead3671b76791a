# A download failed while a roster replaced the operator's key

`KeyReplacementTest` failed once in a full run on a loaded machine: `model get` exited with "client certificate is not in the roster".

**Cause.** The command fetches the roster once, at its start. A roster that became active after that ended the key of its connection, and that refusal was final.

**Fix.** After a refusal or a timeout, the download fetches the roster again, and repeats if it has changed. Before, only a site did so, and only after a timeout.
`downloadOutlivesTheReplacementOfTheOperatorsKey` holds the command's first call until the new roster is active.

**What remains.** By the code, another operator command that straddles that instant fails in the same way. It has changed nothing, and succeeds when repeated.
