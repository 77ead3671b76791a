/*
 * Symmetry reduction for fence.pml: replicas are interchangeable, so each state is sorted by a key
 * that does not depend on replica indexes. Any permutation is sound; the key only affects how many
 * equivalent states remain. A printed counterexample renumbers the replicas after every step.
 */

hidden int sortKey[REPLICAS];
hidden int swapped;

#define SWAP(a, b) swapped = a; a = b; b = swapped
#define SWAP_FIELD(field) SWAP(r[m].field, r[m - 1].field)
#define SWAP_BITS(set) set = ((set >> m ^ set >> (m - 1)) & 1 -> set ^ (3 << (m - 1)) : set)
#define MIX(field) sortKey[k] = (sortKey[k] * 61 + (field)) % 1000003

inline sortReplicas() {
  for (k : 0 .. REPLICAS - 1) {
    sortKey[k] = r[k].log;
    MIX(r[k].term + 8 * r[k].role + 24 * r[k].isDamaged);
    MIX(r[k].pass + 4 * r[k].isFenced + 8 * COUNT(r[k].askedPeers));
    MIX(r[k].markLog + 3 * r[k].countedEntries);
    MIX(r[k].seenLog + 3 * r[k].freshEntries);
    MIX(r[k].markTerm + 5 * r[k].seenTerm);
    swapped = 0;
    for (m : 0 .. REPLICAS - 1) {
      swapped = swapped + (r[m].voters >> k & 1) * (1 + r[m].term + 5 * r[m].log) +
        (r[m].askedPeers >> k & 1) * 7 * (r[m].pass + 3 * COUNT(r[m].askedPeers) + 17 * r[m].term)
    }
    MIX(swapped)
  }
  for (k : 1 .. REPLICAS - 1) {
    m = k;
    do
    :: m > 0 && sortKey[m] < sortKey[m - 1] ->
      SWAP(sortKey[m], sortKey[m - 1]);
      SWAP_FIELD(log); SWAP_FIELD(term); SWAP_FIELD(role); SWAP_FIELD(voters);
      SWAP_FIELD(isFenced); SWAP_FIELD(markTerm); SWAP_FIELD(markLog);
      SWAP_FIELD(pass); SWAP_FIELD(askedPeers); SWAP_FIELD(seenTerm); SWAP_FIELD(seenLog);
      SWAP_FIELD(countedEntries); SWAP_FIELD(freshEntries); SWAP_FIELD(isDamaged);
      for (total : 0 .. REPLICAS - 1) {
        SWAP_BITS(r[total].voters);
        SWAP_BITS(r[total].askedPeers)
      }
      m--
    :: else -> break
    od
  }
}
