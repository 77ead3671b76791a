/*
 * The history check of the start-up fence (LogHistory.java, HistoryCheck.java), for 3 replicas.
 *
 * Any disk may be emptied or replaced by a saved one, so the group can be rebuilt, and then reuses
 * terms and indexes. Raft compares only those. Each entry also has its election's unique number.
 * The assertions read that number in every entry; the check reads it only in proposals, and
 * in a running leader's own term.
 */
#define N 3
#ifndef MAX_LENGTH
#define MAX_LENGTH 4
#endif
#ifndef MAX_ELECTIONS
#define MAX_ELECTIONS 2
#endif
#ifndef MAX_TERM
#define MAX_TERM 2
#endif

#define SAVED N
#define TERM(r, i) entryTerm[(r) * MAX_LENGTH + (i)]
#define NONCE(r, i) entryNonce[(r) * MAX_LENGTH + (i)]
#define POSITION(r, count) ((count) == 0 -> 0 : TERM(r, (count) - 1) * 16 + (count))
#define LAST(r) POSITION(r, length[r])
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define IS_PROPOSAL(r, i) ((i) > 0 && TERM(r, (i) - 1) == TERM(r, i))
#define SHOWS_NONCE(r, i) (IS_PROPOSAL(r, i) || (isLeader[r] && TERM(r, i) == term[r]))

/* Disks. The last one is a copy that no replica uses. */
byte entryTerm[(N + 1) * MAX_LENGTH], entryNonce[(N + 1) * MAX_LENGTH];
byte length[N + 1], term[N + 1];

/* CommitIndexFile, as a count of entries. */
byte storedCommitCount[N + 1];

/* Memory. */
bool hasMark[N], isLeader[N];

/* The number of an election that the replica has won, until it appends its first entry. */
byte wonElection[N];
byte markTerm[N], markEntry[N];

byte electionCount;
bool isLogMatching = true, isCommitKept = true, isOwnHistoryAccepted = true;

/* Whether an election or a commit may have been forgotten by every disk in use. */
bool isRebuilt;

/* Which replicas have not caught up since their disk was replaced. */
bool isDamaged[N];

hidden byte i, j, x, y, count, lowTermCount, behindCount, established, hasTerm, isNewer, isRefused;
hidden byte committed[N], conflict[N * N], isForeign[N], written[N], establishedTerm[N];

inline copyDisk(source, target) {
  for (i : 0 .. MAX_LENGTH - 1) {
    TERM(target, i) = TERM(source, i);
    NONCE(target, i) = NONCE(source, i)
  }
  length[target] = length[source];
  storedCommitCount[target] = storedCommitCount[source];
  term[target] = term[source]
}

#define SWAP(a, b) x = a; a = b; b = x

inline swapDisks(first, second) {
  for (i : 0 .. MAX_LENGTH - 1) {
    SWAP(TERM(first, i), TERM(second, i));
    SWAP(NONCE(first, i), NONCE(second, i))
  }
  SWAP(length[first], length[second]);
  SWAP(storedCommitCount[first], storedCommitCount[second]);
  SWAP(term[first], term[second])
}

inline truncateLog(r, keptCount) {
  for (j : keptCount .. MAX_LENGTH - 1) {
    TERM(r, j) = 0;
    NONCE(r, j) = 0
  }
  storedCommitCount[r] = (storedCommitCount[r] > keptCount -> 0 : storedCommitCount[r]);
  length[r] = keptCount
}

inline restartReplica(r) {
  hasMark[r] = false; isLeader[r] = false; wonElection[r] = 0; markTerm[r] = 0; markEntry[r] = 0
}

inline recordDamage(r) {
  isDamaged[r] = true;
  isRebuilt = isRebuilt || isDamaged[0] + isDamaged[1] + isDamaged[2] > 1;
  for (i : 0 .. N - 1) { isDamaged[i] = isDamaged[i] && !isRebuilt }
  restartReplica(r)
}

/* A leader proposes only after the previous entry is committed, and its proposal says so. */
inline findCommitted() {
  for (x : 0 .. N - 1) {
    committed[x] = storedCommitCount[x]; written[x] = 0; establishedTerm[x] = 0;
    for (i : 0 .. MAX_LENGTH - 1) {
      if
      :: i < length[x] && IS_PROPOSAL(x, i) ->
        committed[x] = MAX(committed[x], i); written[x] = NONCE(x, i); establishedTerm[x] = TERM(x, i)
      :: else
      fi
    }
  }
}

/* LogHistory.conflictsWith, in one direction. */
inline findConflict() {
  count = 0; hasTerm = false;
  established = establishedTerm[y];
  for (i : 0 .. MAX_LENGTH - 1) {
    hasTerm = hasTerm || TERM(x, i) == established;
    count = count || (i + 1 == committed[x] && i < committed[y] && TERM(x, i) != TERM(y, i));
    for (j : 0 .. MAX_LENGTH - 1) {
      if
      :: i < length[x] && TERM(x, i) == TERM(y, j) ->
#ifndef WITHOUT_NONCE_CHECK
        count = count || (SHOWS_NONCE(x, i) && SHOWS_NONCE(y, j) && NONCE(x, i) != NONCE(y, j));
#endif
        count = count || (!IS_PROPOSAL(x, i) && !IS_PROPOSAL(y, j)
                          && (i != j || (i > 0 && TERM(x, i - 1) != TERM(y, j - 1))))
      :: else
      fi
    }
  }
  count = count || (established > 0 && LAST(x) / 16 > established && !hasTerm);
#ifndef WITHOUT_HIGHEST_LOG_CHECK
  count = count || (committed[y] > 0 && LAST(x) / 16 > TERM(y, committed[y] - 1)
                    && LAST(x) / 16 == MAX(LAST(0), MAX(LAST(1), LAST(2))) / 16
                    && TERM(x, committed[y] - 1) != TERM(y, committed[y] - 1));
#endif
  conflict[x * N + y] = count
}

#define CONFLICT(a, b) (conflict[(a) * N + (b)] || conflict[(b) * N + (a)])

/* HistoryCheck.isForeign. Election numbers are the clock. */
inline findForeign() {
  isForeign[x] = false; count = 0; lowTermCount = 0; behindCount = 0; isNewer = false;
  for (y : 0 .. N - 1) {
    if
    :: CONFLICT(x, y) ->
      count++;
      isForeign[x] = isForeign[x] || hasMark[y];
#ifdef REVERSED_CLOCK
      isNewer = isNewer || written[y] <= written[x]
#else
      isNewer = isNewer || written[y] >= written[x]
#endif
    :: else
    fi;
#ifndef WITHOUT_BEHIND_CHECK
    lowTermCount = lowTermCount + (hasMark[y] && MAX(term[y], markTerm[y]) < LAST(x) / 16);
    behindCount = behindCount +
        (hasMark[y] && MAX(LAST(y), markEntry[y]) < POSITION(x, committed[x]))
#endif
  }
  isForeign[x] = !hasMark[x] &&
      (isForeign[x] || lowTermCount >= 2 || behindCount >= 2 || (count >= 2 && isNewer))
}

inline probePeers(r) {
  findCommitted();
  for (x : 0 .. N - 1) { for (y : 0 .. N - 1) { findConflict() } }
  for (x : 0 .. N - 1) { findForeign() }
  isRefused = isForeign[r];
  for (x : 0 .. N - 1) {
    for (y : 0 .. N - 1) {
      isRefused = isRefused || (CONFLICT(x, y) && !isForeign[x] && !isForeign[y])
    }
  }
#ifdef WITHOUT_HISTORY_CHECK
  isRefused = false;
  for (x : 0 .. N - 1) { isForeign[x] = false }
#endif
  isOwnHistoryAccepted = isRebuilt || !(isRefused || isForeign[0] || isForeign[1] || isForeign[2]);
  assert(isOwnHistoryAccepted);
  for (x : 0 .. N - 1) {
    if
    :: !isRefused && x != r && !isForeign[x] ->
      markTerm[r] = MAX(markTerm[r], term[x]);
      markEntry[r] = MAX(markEntry[r], LAST(x))
    :: else
    fi
  }
  hasMark[r] = !isRefused
}

inline appendEntry(r, nonce) {
  TERM(r, length[r]) = term[r];
  NONCE(r, length[r]) = nonce;
  length[r]++
}

/* Raft takes entries with one term and index for the same entry, and replaces any other. */
inline replicateLog(leader, follower) {
  findCommitted();
  /* An append compares only its previous entry, so equal entries must follow equal prefixes. */
  count = 0;
  for (i : 0 .. MAX_LENGTH - 1) {
    isLogMatching = i >= length[leader] || TERM(follower, i) != TERM(leader, i) || count == 0;
    assert(isLogMatching);
    count = count || TERM(follower, i) != TERM(leader, i)
  }
  for (i : 0 .. MAX_LENGTH - 1) {
    if
    :: i < length[leader] && TERM(follower, i) == TERM(leader, i) ->
      isLogMatching = NONCE(follower, i) == NONCE(leader, i) || !IS_PROPOSAL(leader, i);
      assert(isLogMatching)
    :: i < length[leader] && TERM(follower, i) != TERM(leader, i) ->
      isCommitKept = i >= committed[follower];
      assert(isCommitKept);
      truncateLog(follower, i);
      TERM(follower, i) = TERM(leader, i);
      NONCE(follower, i) = NONCE(leader, i);
      length[follower]++
    :: else
    fi
  }
  term[follower] = term[leader];
  isLeader[follower] = false; wonElection[follower] = 0;
#ifdef STORED_COMMITS
  storedCommitCount[leader] = length[leader];
#endif
  isDamaged[follower] = isDamaged[follower] && LAST(follower) < markEntry[follower]
}

#define ALLOWS_VOTE(voter, r, newTerm) \
  (hasMark[voter] && newTerm > MAX(term[voter], markTerm[voter]) \
   && LAST(r) >= MAX(LAST(voter), markEntry[voter]))
#define CAN_ELECT(r, peer, newTerm) \
  (electionCount < MAX_ELECTIONS && newTerm <= MAX_TERM && length[r] < MAX_LENGTH \
   && ALLOWS_VOTE(r, r, newTerm) && ALLOWS_VOTE(peer, r, newTerm))
#define CAN_APPEND(r, peer) \
  (isLeader[r] && hasMark[peer] && term[r] >= MAX(term[peer], markTerm[peer]))

inline beginTerm(r) {
  isLeader[r] = true;
  appendEntry(r, wonElection[r]);
  wonElection[r] = 0
}

inline electLeader(r, peer, newTerm) {
  electionCount++;
  term[r] = newTerm; term[peer] = newTerm;
  isLeader[r] = false; isLeader[peer] = false;
  wonElection[r] = electionCount; wonElection[peer] = 0;
#ifndef STEPWISE_ELECTION
  beginTerm(r)
#endif
}

/* RaftReceiver.createReport: a probe has no answer from a replica between those two steps. */
#ifdef WITHOUT_ELECTION_WAIT
#define ARE_PEERS_ANSWERING true
#else
#define ARE_PEERS_ANSWERING (wonElection[0] + wonElection[1] + wonElection[2] == 0)
#endif

#define PEER_STEPS(r, peer) \
  :: d_step { CAN_ELECT(r, peer, 1) -> electLeader(r, peer, 1) } \
  :: d_step { CAN_ELECT(r, peer, 2) -> electLeader(r, peer, 2) } \
  :: d_step { CAN_ELECT(r, peer, 3) -> electLeader(r, peer, 3) } \
  :: d_step { CAN_APPEND(r, peer) -> replicateLog(r, peer) } \
  :: d_step { \
      CAN_APPEND(r, peer) && length[r] < MAX_LENGTH -> \
      replicateLog(r, peer); \
      appendEntry(r, NONCE(r, length[r] - 1)) \
    }

active [N] proctype Replica() {
  do
  PEER_STEPS(_pid, (_pid + 1) % N)
  PEER_STEPS(_pid, (_pid + 2) % N)
  :: d_step { wonElection[_pid] > 0 -> beginTerm(_pid) }
  :: d_step { !hasMark[_pid] && ARE_PEERS_ANSWERING -> probePeers(_pid) }
  :: d_step { hasMark[_pid] -> restartReplica(_pid) }
  :: d_step { term[_pid] > 0 -> truncateLog(_pid, 0); term[_pid] = 0; recordDamage(_pid) }
  :: d_step { _pid == 0 && term[SAVED] == 0 -> copyDisk(0, SAVED) }
  :: d_step { _pid == 0 && term[SAVED] > 0 -> copyDisk(SAVED, 0); recordDamage(0) }
  :: d_step { _pid == 0 && term[SAVED] > 0 -> swapDisks(0, SAVED); recordDamage(0) }
  od
}
