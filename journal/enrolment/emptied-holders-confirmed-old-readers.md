# Emptied key holders confirmed an old list of readers

**Found by** a model that read the code.

**How it showed.** With every key holder emptied and every region down, a national replica with an old disk accepted a revoked token.

**Cause.** Any 5 answers of key holders confirmed a list, even from holders that had forgotten theirs.

**Fix.** A holder counts only once it has stored a list that a confirmed national replica sent, and its file records that. Without 5 such holders, a national replica needs the lists of a majority of each group, since every replica stores a confirmed revocation. It omits a region that the operator has waived. Until then, tokens get a 503 that names the silent groups.

Counting a holder once it has a checkpoint was rejected: a reseed can end before the regions' readers have been fetched.

**Test.** `ReaderAccessTest.emptiedKeyHoldersConfirmNoListWhileTheRegionsAreDown`.

**Cost.** After a first start, an upgrade from 0.5.0 or a reseed, no token works until every region has answered once, or has left the roster.

**Limit.** From a region, a national replica still takes no revocation whose operator has left the roster.
