/*
 * One manifest for each spec, with 7 key holders and a threshold of 5. The aggregator is arbitrary:
 * it may send any request to any holder at any time, and it keeps every answer.
 *
 * Holders HONEST..6 are dishonest: they approve and answer everything, so they need no state.
 * Manifests 0 and 1 are two valid lists for one spec. README.md states the abstractions.
 *
 * Each WITH_* or WITHOUT_* macro weakens the rule; `run` requires a violation for each.
 */

#ifndef DISHONEST
#define DISHONEST 2
#endif
#define HONEST (7 - DISHONEST)
#define THRESHOLD 5
#define NONE 2

#define BIT(n) (1 << (n))
#define COUNT(set) \
  (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1) + \
   ((set) >> 5 & 1) + ((set) >> 6 & 1))
#define REACHES_THRESHOLD(honestSet) (COUNT(honestSet) + DISHONEST >= THRESHOLD)

/* Which key a holder has in memory. A generated key never equals an earlier one. */
mtype = { NO_KEY, SPEC_KEY, OTHER_KEY };

mtype key[HONEST] = NO_KEY;
byte approvedManifest[HONEST] = NONE;

/* What the aggregator has collected: sets of honest holders, by manifest. */
byte approvals[2];
byte shareSums[2];

/* The holders whose key the spec names, and to which sites therefore sealed shares. */
byte namedHolders;

#ifdef WITHOUT_KEY_CHECK
#define CAN_APPROVE_WITH_KEY(h) (key[h] != NO_KEY)
#else
#define CAN_APPROVE_WITH_KEY(h) (key[h] == SPEC_KEY)
#endif

#ifdef WITHOUT_SINGLE_APPROVAL
#define IS_UNDECIDED(h) true
#else
#define IS_UNDECIDED(h) (approvedManifest[h] == NONE)
#endif

#ifdef WITHOUT_APPROVAL_QUORUM
#define HAS_QUORUM(manifest) true
#else
#define HAS_QUORUM(manifest) REACHES_THRESHOLD(approvals[manifest] & namedHolders)
#endif

#define CAN_APPROVE(h) (CAN_APPROVE_WITH_KEY(h) && IS_UNDECIDED(h))
#define CAN_UNMASK(h, manifest) \
  (key[h] == SPEC_KEY && approvedManifest[h] == manifest && HAS_QUORUM(manifest))

/*
 * The spec may name any key that a holder ever issued, and fixing it early only adds behaviour. So
 * the aggregator declares, as it receives a key, whether the spec will name it.
 */
inline issueKey(h, newKey) {
  key[h] = newKey;
  approvedManifest[h] = NONE;
  namedHolders = (newKey == SPEC_KEY -> namedHolders | BIT(h) : namedHolders)
}

/* A restart, or the opening of a later round. */
inline eraseState(h) {
  key[h] = NO_KEY;
  approvedManifest[h] = NONE
}

inline approve(h, manifest) {
  approvedManifest[h] = manifest;
  approvals[manifest] = approvals[manifest] | BIT(h)
}

inline unmask(h, manifest) {
  shareSums[manifest] = shareSums[manifest] | BIT(h)
}

#ifndef PROGRESS

active [HONEST] proctype holder() {
  do
  :: d_step { key[_pid] == NO_KEY && !(namedHolders & BIT(_pid)) -> issueKey(_pid, SPEC_KEY) }
  :: d_step { key[_pid] == NO_KEY -> issueKey(_pid, OTHER_KEY) }
  :: d_step { CAN_APPROVE(_pid) -> approve(_pid, 0) }
  :: d_step { CAN_APPROVE(_pid) -> approve(_pid, 1) }
  :: d_step { CAN_UNMASK(_pid, 0) -> unmask(_pid, 0) }
  :: d_step { CAN_UNMASK(_pid, 1) -> unmask(_pid, 1) }
  :: d_step { eraseState(_pid) }
#ifdef WITH_KEYS_ON_DISK
  /* Only holder 0 is rolled back, to a disk image from before its approval. */
  :: d_step { _pid == 0 && (namedHolders & 1) -> issueKey(_pid, SPEC_KEY) }
#endif
  od
}

/*
 * A share sum is a linear equation in one holder's shares. Requiring that honest holders answer for
 * one manifest only is stronger than requiring that only one total can be interpolated.
 */
active proctype observer() {
  bool isOneManifestAnswered, isOneTotalUnmasked;
#ifdef ONLY_COMPLETE_BREAK
  atomic {
    REACHES_THRESHOLD(shareSums[0]) && REACHES_THRESHOLD(shareSums[1]) -> assert(isOneTotalUnmasked)
  }
#else
  atomic { shareSums[0] != 0 && shareSums[1] != 0 -> assert(isOneManifestAnswered) }
#endif
}

#else

/*
 * Progress, with an honest aggregator and DISHONEST = 0: every execution in which at most
 * MAX_RESTARTS holders restart, at any step, ends with 5 share sums.
 */
#ifndef MAX_RESTARTS
#define MAX_RESTARTS 2
#endif

byte restartCount;

active [HONEST] proctype holder() {
  do
  :: d_step { key[_pid] == NO_KEY && !(namedHolders & BIT(_pid)) -> issueKey(_pid, SPEC_KEY) }
  :: d_step { CAN_APPROVE(_pid) -> approve(_pid, 0) }
  :: d_step { CAN_UNMASK(_pid, 0) && !(shareSums[0] & BIT(_pid)) -> unmask(_pid, 0) }
  :: d_step { key[_pid] == SPEC_KEY && restartCount < MAX_RESTARTS -> restartCount++; eraseState(_pid) }
  od
}

active proctype observer() {
  bool isTotalUnmasked;
  atomic {
    timeout -> isTotalUnmasked = REACHES_THRESHOLD(shareSums[0]);
    assert(isTotalUnmasked)
  }
}

#endif
