# The JIT compiler corrupted the heap

## Problem

Once, with no fault, an honest site's payload failed its fingerprint, and a paid round was refused. With a young generation of 3 MB, 0.4.3 had 23 such
mismatches and 4 crashed JVMs in 220 rounds. C2 of Temurin 25.0.3 hoists the destination address of `Unsafe.copyMemory` out of a loop and omits it from the oop map.
If a collection moves the array, the remaining blocks go to its old address: the destination keeps stale bytes, and whatever was allocated there since is overwritten.
`StaleCopyAddress` shows that with only the JDK. It needs a profile of `copyMemory` with a null base and a length of 0, which network code supplies.

## Options

| Option | Result |
| --- | --- |
| Rewrite `Packing.pack` without the view buffer | Rejected. Eight other classes and the libraries have the same pattern, and any of them can be compiled that way. |
| C1 only | Rejected without a measurement: C1 boxes every vector of the Vector API. |
| `-XX:DisableIntrinsic=_copyMemory` | Chosen. Every bulk copy becomes a native call. A node refuses to start without it. |

The Java reader cannot choose its JVM's options, so `ArchitectureTest` follows its calls and fails on such a copy.

The cost is within the noise of a shared machine. `ArithmeticBenchmark` at 4M values, three alternating runs, in ms:

| | Without the option | With it |
| --- | --- | --- |
| `createRelease` | 20.4, 21.3, 18.2 | 25.6, 23.1, 16.7 |
| `fillKeystream` | 2.2, 2.1, 1.9 | 2.2, 3.2, 1.3 |
| `packValues` | 1.6, 1.5, 1.0 | 1.6, 2.9, 1.2 |
| `unpackValues` | 2.0, 1.6, 1.2 | 1.1, 1.1, 1.2 |

## The site's own check

The site checked its values before packing, and hashed whatever packing wrote. It now reads the stored file back before it records the spend, and makes the
region's checks: hash, range, fingerprint and shares. Checking the buffer before the write would be cheaper, but would miss the copy into the file's block buffer.
The added kernels take about 10 ms at 4M values: 5 for the hash, 1 to unpack and 4 for the fingerprint.
On a mismatch it declines, deletes the file and exits. A counter would be lost with the process, so the alert reads the time of a marker file.

## The search for more

`KernelStress` repeats each kernel through the tiers with a tiny young generation. **Its first form found nothing with the workaround removed.** It ran all
kernels in each iteration, which probably gave `copyMemory` another profile. Run one after another, `pack` and `expanded mask` both fail without the workaround.
The second was not known: `ExpandedMask` stores the mask through `pack`.

`bin/stress` ran 1,000 rounds at `b9261f26` with no mismatch, crash or refusal: 125 each under AVX2 and AVX-512, with shared and separate site processes, and with
the roles' own and with unrestricted C2. It was not run without the workaround. Its 262,144 values and young generation of 3 MB are those at which 0.4.3 failed.

## What released versions could have done

This is from reading the code; only the first two rows were observed.

| Damage | What noticed it |
| --- | --- |
| A site's packed payload | Its region, by the fingerprint. The site had paid. The stale bytes were masked values or zeros, so nothing leaked. |
| A site's stored mask | The site, by a checksum that is computed from the key, except with a probability of 1 in q. It paid nothing. |
| A region's running sum or summary | The national tier, by the sum of the sites' signed fingerprints. |
| A key holder's share, or the national total | The fingerprint and the norm of the unmasked total. |
| A version's weights or optimizer state | The other national replicas, which derive each version and sign only an equal record. With one replica, only `audit`, which repeats every step. |
| **A site's update or noise before masking** | **Nothing, if the values stayed small.** Stray words are uniform in 32 bits, so a range check or the norm check is almost certain to refuse them. But a lost write of `Keystream.fillInts` would leave a block with repeated or zero randomness, which no check and no audit can see. That copy has never failed in a test. |

So an audit from version 0 finds every wrong model. It cannot prove that each past release had all its noise.

The same 1,000 rounds passed again at `880f5029`, after the changes to the kernels and the compiler options, with four configurations running at a time.
