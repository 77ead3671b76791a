# K36: a region restored without some files stayed `starting`

A model tester found it by restoring a whole region from a replica that was still fetching its files.

## Cause

The region's state listed the files, so its copier skipped them, and a regional replica had no source other than its peers.

## Fix

The leader unlists a version's file once every peer has denied it, and the copier fetches it again. Any replica downloads the round's model and the
head's roster from the national tier. Downloading listed files directly was rejected: the national tier may lack them too, and a national recovery
waits for a region that lists a file. There is no cost without a missing file.

## Test

`NationalRestoreTest.regionRestoredWithoutItsFilesCopiesThemAgain`.
