# Runs on many machines

## Questions

One machine of 32 cores is saturated by `main.json`, so it cannot answer these.

1. With enough CPU, which steps keep `main.json` from 9 s, and `main-degraded.json` from 12 s, now that the national tier closes the round and key holders certify each version?
   The layout is that of the earlier figures, 97 hosts, so that they compare.
2. Do a region and the key holders keep what they confirmed through a real power loss? A killed process keeps its page cache.
3. What limits `all-hospitals.json` and `transformer.json`? Their processes and files do not fit one machine.
