/* The nondeterministic scheduler of fence.pml: any enabled step, in any order, without limit. */

#if REPLICAS == 3
#define EACH_REPLICA(F) F(0) F(1) F(2)
#define EACH_PEER(F, i) F(i, 0) F(i, 1) F(i, 2)
#define SUM(F) (F(0) + F(1) + F(2))
#else
#define EACH_REPLICA(F) F(0) F(1) F(2) F(3) F(4)
#define EACH_PEER(F, i) F(i, 0) F(i, 1) F(i, 2) F(i, 3) F(i, 4)
#define SUM(F) (F(0) + F(1) + F(2) + F(3) + F(4))
#endif

/* EACH_ENTRY(F, i, t) lists 0 and every entry that a log of term t can hold. */
#if ENTRIES_PER_TERM == 1
#define OF_TERM(F, i, t, u) F(i, t, ENTRY(u, 0))
#else
#define OF_TERM(F, i, t, u) F(i, t, ENTRY(u, 0)) F(i, t, ENTRY(u, 1))
#endif
#define UP_TO_1(F, i, t) F(i, t, 0) OF_TERM(F, i, t, 1)
#define UP_TO_2(F, i, t) UP_TO_1(F, i, t) OF_TERM(F, i, t, 2)
#define UP_TO_3(F, i, t) UP_TO_2(F, i, t) OF_TERM(F, i, t, 3)
#if MAX_TERM == 2
#define EACH_TERM(F, i) F(i, 1) F(i, 2)
#define EACH_TERM_AND_ENTRY(F, i) UP_TO_1(F, i, 1) UP_TO_2(F, i, 2)
#else
#define EACH_TERM(F, i) F(i, 1) F(i, 2) F(i, 3)
#define EACH_TERM_AND_ENTRY(F, i) UP_TO_1(F, i, 1) UP_TO_2(F, i, 2) UP_TO_3(F, i, 3)
#endif

mtype = { STAND, VOTE, PROPOSE, APPEND, ASK, ASK_ALL, REFRESH, ADMIT, RESTART, LOSE_DISK };

#define STEP(guard, kind, i, argument, last) \
  :: d_step { (guard) -> action = kind; actor = i; operand = argument; lastEntry = last }

#define IS_DAMAGED(i) r[i].isDamaged
#define HAS_FENCE_OR_MARK(i) (r[i].isFenced || HAS_MARK(i))
#ifdef MAX_LOSSES
#define IS_LOSS_ALLOWED (lossCount < MAX_LOSSES)
#else
#define IS_LOSS_ALLOWED true
#endif
#define CAN_LOSE_DISK(i) \
  ((r[i].isDamaged || SUM(IS_DAMAGED) < MAX_DAMAGED) && IS_LOSS_ALLOWED && IS_LOSS_EXPLORED)

#ifdef WITHOUT_FRESH_ENTRY
#define ADMISSIBLE_ENTRIES(i) directlyCommitted
#else
#define ADMISSIBLE_ENTRIES(i) (directlyCommitted & r[i].freshEntries)
#endif

/*
 * These options remove schedules, so that a weakened rule shows a specific violation sooner.
 */
#ifdef ONLY_LOSS /* one leader a term: the violation must be the loss of a committed entry */
#define IS_VOTE_EXPLORED(c) !(electedTerms & BIT(r[c].term))
#else
#define IS_VOTE_EXPLORED(c) true
#endif
#ifdef ONLY_ONE_FAILOVER /* in order: an election, an entry, disk losses, a second election */
#define IS_CANDIDATE(i) (r[i].role == CANDIDATE)
#define IS_IN_TERM_2(i) (r[i].term == 2)
#define IS_ELECTION_EXPLORED(t) \
  (SUM(IS_CANDIDATE) == 0 && (t == 1 -> electedTerms == 0 : committedLog != 0))
#define IS_LOSS_EXPLORED (leaderLog[1] != 0 && SUM(IS_IN_TERM_2) == 0)
#else
#define IS_ELECTION_EXPLORED(t) true
#define IS_LOSS_EXPLORED true
#endif

#ifdef REFRESH_AT_ANY_TIME
#define CAN_REFRESH(i) (r[i].pass == 0 && HAS_MARK(i))
#else
#define CAN_REFRESH(i) false
#endif

#define IS_NEW_APPEND(i, t, last) \
  (t > r[i].term || r[i].role == CANDIDATE || !IS_PREFIX(last, r[i].log) || \
   ((ledTerms & BIT(t)) && (last & TERM_ENTRIES(t) & ~committedLog & ~r[i].countedEntries)))

/* A candidate may skip terms, which stands for elections that it lost. */
#define STAND_STEP(i, t) STEP(CAN_STAND(i, t) && IS_ELECTION_EXPLORED(t), STAND, i, t, 0)
#define VOTE_STEP(i, c) \
  STEP(r[c].role == CANDIDATE && CAN_SUPPORT(i, c, r[c].term) && IS_VOTE_EXPLORED(c), VOTE, i, c, 0)
#define APPEND_STEP(i, t, last) \
  STEP((electedTerms & BIT(t)) && IS_PREFIX(last, leaderLog[t]) && CAN_ACCEPT(i, t) && \
       IS_NEW_APPEND(i, t, last), APPEND, i, t, last)
#ifdef ATOMIC_PROBE /* all peers answer at one instant; README.md says when that loses nothing */
#define ASK_STEPS(i) STEP(r[i].pass != 0, ASK_ALL, i, 0, 0)
#else
#define ASK_STEP(i, peer) STEP(CAN_ASK(i, peer), ASK, i, peer, 0)
#define ASK_STEPS(i) EACH_PEER(ASK_STEP, i)
#endif
#define ADMIT_STEP(i, t, last) \
  STEP(r[i].isFenced && (last & TERM_ENTRIES(t) & ADMISSIBLE_ENTRIES(i)), ADMIT, i, t, last)

/* An old disk holds any earlier or equal term and any log that existed in it; see README.md. */
#ifdef ONLY_EMPTY_DISKS
#define OLD_DISK_STEP(i, t, last)
#else
#define OLD_DISK_STEP(i, t, last) \
  STEP(t <= r[i].term && (last & ~EXISTING_ENTRIES) == 0 && CAN_LOSE_DISK(i), LOSE_DISK, i, t, last)
#endif
#define EXISTING_ENTRIES (leaderLog[1] | leaderLog[2] | leaderLog[3])

#define REPLICA_STEPS(i) \
  EACH_TERM(STAND_STEP, i) \
  EACH_PEER(VOTE_STEP, i) \
  STEP(r[i].role == LEADER && NEXT_ENTRY(i) < ENTRY(r[i].term, ENTRIES_PER_TERM), PROPOSE, i, 0, 0) \
  EACH_TERM_AND_ENTRY(APPEND_STEP, i) \
  ASK_STEPS(i) \
  STEP(CAN_REFRESH(i), REFRESH, i, 0, 0) \
  EACH_TERM_AND_ENTRY(ADMIT_STEP, i) \
  STEP(SUM(HAS_FENCE_OR_MARK) < MAX_FENCED, RESTART, i, 0, 0) \
  STEP(CAN_LOSE_DISK(i), LOSE_DISK, i, 0, 0) \
  EACH_TERM_AND_ENTRY(OLD_DISK_STEP, i)

inline loseDisk(i, oldTerm, last) {
  stepDown(i);
  r[i].term = oldTerm;
  r[i].log = 0;
  for (k : 1 .. MAX_TERM) {
    r[i].log = (last & TERM_ENTRIES(k) -> PREFIX(leaderLog[k], last) : r[i].log)
  }
  r[i].isDamaged = true;
#ifdef MAX_LOSSES
  lossCount++;
#endif
}

inline clearState() {
  for (p : 0 .. REPLICAS - 1) {
    loseDisk(p, 0, 0);
    r[p].countedEntries = 0;
    r[p].markTerm = 0;
    setMark(p, 0, 0)
  }
  for (p : 0 .. FINAL_TERM) {
    leaderLog[p] = 0
  }
  lossCount = 0;
  electedTerms = 0;
  committedLog = 0;
  directlyCommitted = 0
}

active proctype schedule() {
  mtype action;
  byte actor, operand;
  short lastEntry;
  byte downSet;

  do
  :: atomic {
      if
      EACH_REPLICA(REPLICA_STEPS)
      fi;
      d_step {
        printf("%e replica=%d operand=%d entry=%d\n", action, actor, operand, lastEntry);
        if
        :: action == STAND -> startElection(actor, operand)
        :: action == VOTE -> grantVote(actor, operand)
        :: action == PROPOSE -> appendEntry(actor)
        :: action == APPEND -> acceptAppend(actor, operand, lastEntry)
        :: action == ASK -> askPeer(actor, operand)
        :: action == ASK_ALL -> completeProbe(actor)
        :: action == REFRESH -> resetProbe(actor, 1)
        :: action == ADMIT -> admitReplica(actor, operand, lastEntry)
        :: action == RESTART -> restartReplica(actor)
        :: action == LOSE_DISK -> loseDisk(actor, operand, lastEntry); restartReplica(actor)
        fi;
        dropObsoleteState();
#ifndef KEEP_INDEXES
        sortReplicas();
#endif
        action = 0; actor = 0; operand = 0; lastEntry = 0
      }
    }
#ifdef PROGRESS
  :: atomic {
      select (downSet : 0 .. 31);
      if
      :: downSet < BIT(REPLICAS) && COUNT(downSet) < MAJORITY -> d_step { checkProgress(); skip }
      :: else
      fi;
      /* This branch ends here; one common final state keeps it out of the state count. */
      d_step { clearState(); downSet = 0 }
    };
    break
#endif
  od
}
