/*
 * Raft with the start-up fence, under disk loss. README.md states the abstractions and bounds.
 *
 * A log is a bit set of entries. The bits are ordered by (term, position in the term), so integer
 * comparison of two logs is Raft's comparison of their last entries.
 *
 * Each WITHOUT_* macro removes one part of the rule; `run` requires a violation for each.
 */

#ifndef REPLICAS
#define REPLICAS 3
#endif
#ifndef MAX_TERM
#define MAX_TERM 2 /* at most 3 */
#endif
#ifndef ENTRIES_PER_TERM
#define ENTRIES_PER_TERM 1 /* at most 2 */
#endif
#ifndef MAX_DAMAGED
#define MAX_DAMAGED (REPLICAS / 2) /* replicas that lost data and have not caught up yet */
#endif
/* MAX_LOSSES limits the disk losses of a whole execution. By default there is no limit. */
#ifndef MAX_FENCED
#define MAX_FENCED 0 /* a replica may restart with its disk intact while fewer have a fence or mark */
#endif

#define MAJORITY (REPLICAS / 2 + 1)
#define BIT(n) (1 << (n))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define COUNT(set) \
  (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))

/* Each term has 3 bits. The third, and term MAX_TERM + 1, are reserved for the progress check. */
#define ENTRY(t, position) BIT(3 * ((t) - 1) + (position))
#define TERM_ENTRIES(t) (7 << (3 * ((t) - 1)))
#define NEXT_ENTRY(i) ENTRY(r[i].term, COUNT(r[i].log >> (3 * (r[i].term - 1))))
#define PREFIX(entries, last) ((last) == 0 -> 0 : (entries) & (2 * (last) - 1))
#define IS_PREFIX(a, b) (((a) & ~(b)) == 0)

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2

typedef Replica {
  /* On disk. A replica has voted in `term` or can no longer vote in it. */
  short log;
  byte term;
  /* In memory. */
  byte role;
  byte voters;
  byte isFenced;
  byte markTerm;
  short markLog;
  byte pass; /* 0 if no probe is in progress */
  byte askedPeers;
  byte seenTerm;
  short seenLog;
  /* Not at the replica, so a disk loss does not reset them. */
  short countedEntries; /* uncommitted entries for which a leader counts its acknowledgement */
  short freshEntries;   /* entries appended since it started, while it is fenced */
  byte isDamaged
}

Replica r[REPLICAS];
short leaderLog[MAX_TERM + 2]; /* by term; any prefix may arrive in an append at any later time */
byte lossCount;
byte electedTerms;
byte ledTerms;                 /* terms whose leader still counts acknowledgements */
short committedLog;
short directlyCommitted;       /* entries that the leader which appended them committed */

/* Scratch variables, dead between steps. */
hidden byte k, m, total, isOnlyLeaderOfTerm, isHistoryPreserved;
hidden short prefix;

#define HAS_MARK(i) (r[i].markTerm != 0 || r[i].markLog != 0)

/* ---- The rule ---- */

#ifdef WITHOUT_VOTE_TERM_CHECK
#define MARK_ALLOWS_VOTE_TERM(i, t) true
#else
#define MARK_ALLOWS_VOTE_TERM(i, t) ((t) > r[i].markTerm)
#endif

#ifdef WITHOUT_VOTE_LOG_CHECK
#define MARK_ALLOWS_CANDIDATE(i, c) true
#else
#define MARK_ALLOWS_CANDIDATE(i, c) (r[c].log >= r[i].markLog)
#endif

#ifdef WITHOUT_SELF_CHECK
#define MARK_ALLOWS_SELF(i) true
#else
#define MARK_ALLOWS_SELF(i) (r[i].log >= r[i].markLog)
#endif

#ifdef WITHOUT_APPEND_CHECK
#define MARK_ALLOWS_APPEND(i, t) true
#else
#define MARK_ALLOWS_APPEND(i, t) ((t) >= r[i].markTerm)
#endif

#ifdef WITHOUT_ALL_PEERS
#define PEERS_PER_PASS MAJORITY
#else
#define PEERS_PER_PASS (REPLICAS - 1)
#endif

/*
 * With start ids, the first pass contributes only the ids. Running it later can only reduce the
 * restarts that discard it, so it is modelled as instantaneous and PASSES counts the second alone.
 */
#if defined(WITHOUT_START_IDS) && !defined(WITHOUT_SECOND_PASS)
#define PASSES 2
#else
#define PASSES 1
#endif

#define CAN_ASK(i, peer) (i != peer && r[i].pass != 0 && !(r[i].askedPeers & BIT(peer)))
#define CAN_ENTER_TERM(i, t) (!r[i].isFenced && (t) > r[i].term && MARK_ALLOWS_VOTE_TERM(i, t))
#define CAN_STAND(i, t) (CAN_ENTER_TERM(i, t) && MARK_ALLOWS_SELF(i))
#define CAN_SUPPORT(i, c, t) \
  (CAN_ENTER_TERM(i, t) && r[c].log >= r[i].log && MARK_ALLOWS_CANDIDATE(i, c))
#define CAN_ACCEPT(i, t) (!r[i].isFenced && (t) >= r[i].term && MARK_ALLOWS_APPEND(i, t))

/* ---- Raft ---- */

inline stepDown(i) {
  ledTerms = (r[i].role == LEADER -> ledTerms & ~BIT(r[i].term) : ledTerms);
  r[i].role = FOLLOWER;
  r[i].voters = 0
}

inline startElection(i, t) {
  stepDown(i);
  r[i].term = t;
  r[i].role = CANDIDATE;
  r[i].voters = BIT(i)
}

inline grantVote(i, c) {
  stepDown(i);
  r[i].term = r[c].term;
  r[c].voters = r[c].voters | BIT(i);
  if
  :: COUNT(r[c].voters) >= MAJORITY ->
    isOnlyLeaderOfTerm = !(electedTerms & BIT(r[c].term));
    assert(isOnlyLeaderOfTerm);
    electedTerms = electedTerms | BIT(r[c].term);
    ledTerms = ledTerms | BIT(r[c].term);
    leaderLog[r[c].term] = r[c].log;
    r[c].role = LEADER;
    r[c].voters = 0
  :: else
  fi
}

inline appendEntry(i) {
  prefix = NEXT_ENTRY(i);
  r[i].log = r[i].log | prefix;
  r[i].countedEntries = r[i].countedEntries | prefix;
  leaderLog[r[i].term] = r[i].log;
#ifdef SECOND_WAY
  for (k : 0 .. REPLICAS - 1) {
    r[k].freshEntries = (r[k].isFenced -> r[k].freshEntries | prefix : 0)
  }
#endif
}

/* Replica i receives the log of term t's leader up to entry `last`; 0 is a heartbeat. */
inline acceptAppend(i, t, last) {
  if
  :: t > r[i].term || r[i].role == CANDIDATE -> stepDown(i)
  :: else
  fi;
  r[i].term = t;
  prefix = PREFIX(leaderLog[t], last);
  r[i].log = (IS_PREFIX(prefix, r[i].log) -> r[i].log : prefix);
  if
  :: ledTerms & BIT(t) ->
    r[i].countedEntries = r[i].countedEntries | (prefix & TERM_ENTRIES(t));
    for (m : 0 .. 2) {
      total = 0;
      for (k : 0 .. REPLICAS - 1) {
        total = total + ((r[k].countedEntries & ENTRY(t, m)) != 0)
      }
      if
      :: total >= MAJORITY ->
        prefix = PREFIX(leaderLog[t], ENTRY(t, m));
        isHistoryPreserved = IS_PREFIX(committedLog, prefix) || IS_PREFIX(prefix, committedLog);
        assert(isHistoryPreserved);
        committedLog = committedLog | prefix;
        directlyCommitted = directlyCommitted | ENTRY(t, m)
      :: else
      fi
    }
  :: else
  fi
}

/* ---- The fence ---- */

inline resetProbe(i, firstPass) {
  r[i].pass = firstPass;
  r[i].askedPeers = 0;
  r[i].seenTerm = 0;
  r[i].seenLog = 0
}

/* A refresh never lowers the mark's term and never raises its entry. */
inline setMark(i, newTerm, newLog) {
  r[i].markTerm = MAX(r[i].markTerm, newTerm);
  r[i].markLog = (r[i].isFenced || newLog < r[i].markLog -> newLog : r[i].markLog);
  r[i].isFenced = false;
  r[i].freshEntries = 0;
  resetProbe(i, 0)
}

/* Every peer answers, fenced or not, with its own term and log. */
inline askPeer(i, peer) {
  r[i].askedPeers = r[i].askedPeers | BIT(peer);
  r[i].seenTerm = MAX(r[i].seenTerm, r[peer].term);
  r[i].seenLog = MAX(r[i].seenLog, r[peer].log);
  if
  :: COUNT(r[i].askedPeers) == PEERS_PER_PASS && r[i].pass < PASSES ->
    r[i].pass++;
    r[i].askedPeers = 0
  :: COUNT(r[i].askedPeers) == PEERS_PER_PASS && r[i].pass == PASSES ->
    setMark(i, r[i].seenTerm, r[i].seenLog)
  :: else
  fi
}

inline completeProbe(i) {
  m = 0;
  do
  :: r[i].pass == 0 -> break
  :: else ->
    if
    :: CAN_ASK(i, m) -> askPeer(i, m)
    :: else
    fi;
    m = (m + 1) % REPLICAS
  od
}

/* The second way in: the others committed an entry that was appended after this start. */
inline admitReplica(i, t, entry) {
  setMark(i, t, PREFIX(leaderLog[t], entry))
}

inline restartReplica(i) {
  stepDown(i);
  r[i].markTerm = 0;
  r[i].markLog = 0;
  r[i].freshEntries = 0;
#if defined(WITHOUT_FENCE)
  r[i].isFenced = false;
#elif defined(WITHOUT_FENCE_ON_OLD_DISK)
  r[i].isFenced = r[i].term == 0;
#else
  r[i].isFenced = true;
#endif
  resetProbe(i, r[i].isFenced);
#ifndef WITHOUT_START_IDS
  /* A prober whose two passes will see different start ids of i begins again. */
  for (k : 0 .. REPLICAS - 1) {
    if
    :: r[k].pass != 0 && !(r[k].askedPeers & BIT(i)) -> resetProbe(k, 1)
    :: else
    fi
  }
#endif
}

/* Drops each mark that the replica has reached, and bits that no later step can read. */
inline dropObsoleteState() {
  prefix = 0;
  for (k : 1 .. MAX_TERM + 1) {
    prefix = (ledTerms & BIT(k) -> prefix | TERM_ENTRIES(k) : prefix)
  }
  for (k : 0 .. REPLICAS - 1) {
    r[k].countedEntries = r[k].countedEntries & prefix & ~committedLog;
    r[k].markTerm = (r[k].term >= r[k].markTerm -> 0 : r[k].markTerm);
    r[k].markLog = (r[k].log >= r[k].markLog -> 0 : r[k].markLog);
    if
    :: !r[k].isFenced && !HAS_MARK(k) -> r[k].isDamaged = false; resetProbe(k, 0)
    :: else
    fi
  }
#ifndef SECOND_WAY
  directlyCommitted = 0;
#endif
}

#include "fence-symmetry.pml"
#include "fence-progress.pml"
#include "fence-steps.pml"
