/*
 * The lease behind a grant. See README.md.
 *
 * A region's report reaches the national leader, whose lease returns to the region. A site's request
 * reaches the region, whose grant returns to the site. Each message takes any time, and the round
 * can stop being viable at any step. Only durations cross a link, never a clock's reading.
 */
#define LEASE 3
#define END 9
#define NONE 255

byte now;
byte failedAt = NONE;

/* The times at which the messages in flight were sent, and the durations that the replies carry. */
byte reportSentAt = NONE, leaseDuration = NONE;
byte requestSentAt = NONE, grantDuration = NONE;

byte leaseEnd, grantEnd;
bool isPaymentFresh = true;

active proctype Federation() {
  do
  :: d_step { now < END -> now++ }
  :: d_step { failedAt == NONE -> failedAt = now }
  :: d_step { reportSentAt == NONE -> reportSentAt = now }
  :: d_step { reportSentAt != NONE && leaseDuration == NONE && failedAt == NONE -> leaseDuration = LEASE }
  :: d_step {
       leaseDuration != NONE ->
#ifdef LEASE_FROM_ARRIVAL
       leaseEnd = now + leaseDuration;
#else
       leaseEnd = reportSentAt + leaseDuration;
#endif
       reportSentAt = NONE;
       leaseDuration = NONE
     }
  :: d_step { requestSentAt == NONE -> requestSentAt = now }
  :: d_step {
       requestSentAt != NONE && grantDuration == NONE && now < leaseEnd ->
#ifdef GRANT_OUTLIVES_LEASE
       grantDuration = LEASE
#else
       grantDuration = leaseEnd - now
#endif
     }
  :: d_step {
       grantDuration != NONE ->
#ifdef GRANT_FROM_ARRIVAL
       grantEnd = now + grantDuration;
#else
       grantEnd = requestSentAt + grantDuration;
#endif
       requestSentAt = NONE;
       grantDuration = NONE
     }
  :: d_step {
       now < grantEnd ->
       isPaymentFresh = failedAt == NONE || now - failedAt < LEASE;
       assert(isPaymentFresh)
     }
  od
}
