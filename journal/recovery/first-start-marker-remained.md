# A loss of disks passed as a first start

**Found by** a model tester (`losses/3`).

**How it showed.** With read-only key directories, as under Helm, `latest` went from 3 to 0 after most disks were lost, even with one region and two key holders intact but late.

**Cause.** A holder ignored that it could not delete `first-start`, and a first start asked only 5 holders and a majority of regions.

**Fix.** A holder deletes the marker at its start, and only then records the first start in its data. A crash in between costs an operator's command, and the other order would count a marker that remains. A first start waits for all 7 holders and every region that is not waived. With read-only directories, the operator runs `reseed`: it makes the same survey and needs the root key, so a further command would add nothing.

**Tests.** Three in `SeedingTest`, and the model `seeding.cpp`. Tests that started without a holder or a region now stop it after the first start, or waive it.

**Cost.** A new federation needs every server once, or `waive` and `reseed --without`. Under Helm it needs one command.
