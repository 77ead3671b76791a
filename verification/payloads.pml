/*
 * One log entry and its payload, under disk losses. The fence's own rule is assumed (fence.pml):
 * if the entry exists when a replica restarts, that replica's mark covers it.
 */
#ifndef REPLICAS
#define REPLICAS 3
#endif
#define MAJORITY (REPLICAS / 2 + 1)

/* Sets of replicas, as bit masks. Replica 0 proposes the entry. */
#define COUNT(set) \
  (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))
#define SELF (1 << _pid)
#define HAS(set) ((set & SELF) != 0)

byte payloadHolders = 1;
byte entryHolders;
byte acknowledgers; /* A leader keeps counting a replica that has since lost its disk. */
byte starting;
byte markCoversEntry;
bool proposed, committed;
bool isMajorityRestorable = true;

inline appendEntry() {
  entryHolders = entryHolders | SELF;
  acknowledgers = acknowledgers | SELF
}

active [REPLICAS] proctype Replica() {
  do
  :: atomic {
      if
      /* A push, a relay or a fetch. */
      :: payloadHolders != 0 -> payloadHolders = payloadHolders | SELF
      /* A lease expires before an entry names the payload. */
      :: !HAS(entryHolders) -> payloadHolders = payloadHolders & ~SELF
      /* The majority that the leader waited for may be gone by now, so it is not required here. */
      :: _pid == 0 && HAS(payloadHolders) && !HAS(starting) -> proposed = true; appendEntry()
#ifdef WITHOUT_PAYLOAD_CHECK
      :: proposed -> appendEntry()
#else
      :: proposed && (committed || HAS(payloadHolders)) -> appendEntry()
#endif
      :: COUNT(acknowledgers) >= MAJORITY -> committed = true
      /* An empty disk. An old one equals an empty one followed by some of the steps above. */
      :: COUNT(starting | SELF) < MAJORITY ->
        starting = starting | SELF;
        markCoversEntry = (proposed -> markCoversEntry | SELF : markCoversEntry);
        payloadHolders = payloadHolders & ~SELF;
        entryHolders = entryHolders & ~SELF
#ifdef WITHOUT_FETCH_BEFORE_READY
      :: !HAS(markCoversEntry) || (committed && HAS(entryHolders)) ->
#else
      :: !HAS(markCoversEntry) || (committed && HAS(entryHolders) && HAS(payloadHolders)) ->
#endif
        starting = starting & ~SELF
      fi;
      /* Since only a minority is starting, this implies that a copy exists. */
      isMajorityRestorable = !committed || COUNT(payloadHolders | starting) >= MAJORITY;
      assert(isMajorityRestorable)
    }
  od
}
