/*
 * The seal rule: when a region may stop waiting for its silent sites. See README.md.
 *
 * Every floor and every region size from MIN_SITES to MAX_SITES is an initial state. A site
 * delivers, declines or falls silent, and a silent one may return. A permit to seal may be used at
 * any later step, and MAX_LOSSES regions may be lost before their summaries are delivered.
 */
#ifndef REGIONS
#define REGIONS 3
#endif
#ifndef MAX_SITES
#define MAX_SITES 3
#endif
#ifndef MAX_LOSSES
#define MAX_LOSSES 0
#endif
#define MIN_SITES 2

mtype = { OPEN, PERMITTED, SEALED, DELIVERED, LOST };

mtype phase[REGIONS] = OPEN;
byte liveCount[REGIONS];
byte silentCount[REGIONS];
byte receiptCount[REGIONS];
/* The sites that returned after their region's seal. */
byte lateCount[REGIONS];
byte floor;
byte lossCount;

hidden byte other, receiptTotal, possibleTotal, usableTotal, totalWithLate, hasMargin;

#define isOpen(r) (phase[r] == OPEN || phase[r] == PERMITTED)
#define limit(r, count) (phase[r] == LOST || (count) < MIN_SITES -> 0 : (count))
#define countPossible(r) limit(r, receiptCount[r] + (isOpen(r) -> liveCount[r] + silentCount[r] : 0))
#ifdef COUNT_SMALL_REGIONS
#define countReceipts(r) (phase[r] == LOST -> 0 : receiptCount[r])
#else
#define countReceipts(r) limit(r, receiptCount[r])
#endif

/* NationalTally.selectSealRule. With TIMEOUT, the floor alone permits a seal, after 30 s. */
inline issuePermit(r) {
  receiptTotal = 0;
  possibleTotal = 0;
  for (other : 0 .. REGIONS - 1) {
    receiptTotal = receiptTotal + countReceipts(other);
    possibleTotal = possibleTotal + countPossible(other)
  }
  hasMargin = receiptTotal >= floor;
#ifndef TIMEOUT
  for (other : 0 .. REGIONS - 1) {
    hasMargin = hasMargin &&
      (other == r || phase[other] == DELIVERED
       || receiptTotal - countReceipts(other) >= floor
       || possibleTotal - countPossible(other) < floor)
  }
#endif
  phase[r] = (hasMargin -> PERMITTED : OPEN)
}

/* The deadline may come at any step, and every open region then seals what it has. */
inline checkRefusal() {
  usableTotal = 0;
  totalWithLate = 0;
  for (other : 0 .. REGIONS - 1) {
    usableTotal = usableTotal + limit(other, receiptCount[other]);
    totalWithLate = totalWithLate + limit(other, receiptCount[other] + lateCount[other])
  }
  isRefusalUnavoidable = usableTotal >= floor || totalWithLate < floor;
  assert(isRefusalUnavoidable)
}

bool isRefusalUnavoidable = true;

proctype Region(byte r) {
  do
  :: d_step { isOpen(r) && liveCount[r] > 0 -> liveCount[r]--; receiptCount[r]++ }
  :: d_step { isOpen(r) && liveCount[r] > 0 -> liveCount[r]-- }
  :: d_step { isOpen(r) && liveCount[r] > 0 -> liveCount[r]--; silentCount[r]++ }
  :: d_step { isOpen(r) && silentCount[r] > 0 -> silentCount[r]--; receiptCount[r]++ }
  :: d_step { phase[r] == OPEN -> issuePermit(r); skip }
  :: d_step {
       liveCount[r] == 0 && (phase[r] == PERMITTED || (phase[r] == OPEN && silentCount[r] == 0)) ->
       phase[r] = SEALED
     }
  :: d_step { phase[r] == SEALED -> phase[r] = DELIVERED }
  :: d_step {
       (phase[r] == SEALED || phase[r] == DELIVERED) && silentCount[r] > 0 ->
       silentCount[r]--;
       lateCount[r]++;
       checkRefusal()
     }
  :: d_step {
       phase[r] != DELIVERED && phase[r] != LOST && lossCount < MAX_LOSSES ->
       phase[r] = LOST;
       lossCount++;
       liveCount[r] = 0;
       silentCount[r] = 0;
       receiptCount[r] = 0;
       lateCount[r] = 0;
       checkRefusal()
     }
  od
}

init {
  byte r, size = MIN_SITES, total;
  atomic {
    /* The sizes do not decrease, since the regions are symmetric. */
    for (r : 0 .. REGIONS - 1) {
      do
      :: size < MAX_SITES -> size++
      :: break
      od;
      liveCount[r] = size;
      total = total + size
    }
    floor = MIN_SITES;
    do
    :: floor < total -> floor++
    :: break
    od;
    for (r : 0 .. REGIONS - 1) {
      run Region(r)
    }
  }
}
