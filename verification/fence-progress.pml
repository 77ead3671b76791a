/*
 * Progress for fence.pml. From every reachable state, faults stop, the replicas in `downSet` stay
 * down, and the rest follow one fault-free schedule under the same guards as every other step. A
 * new entry must commit, and every live replica must catch up with it.
 *
 * It is required if all replicas are live, or if a majority is live, unfenced and not behind a mark.
 */

#define NO_LEADER REPLICAS
#define FINAL_TERM (MAX_TERM + 1)
#define IS_LIVE(i) (!(downSet & BIT(i)))
#define IS_READY(i) (IS_LIVE(i) && !r[i].isFenced && r[i].log >= r[i].markLog)
#define FOR_LIVE(i) for (i : 0 .. REPLICAS - 1) { if :: !IS_LIVE(i) :: else ->
#define END_FOR fi }

#ifdef WITHOUT_MARK_TERM_IN_REJECTION
#define REJECTION_TERM(i) r[i].term
#else
#define REJECTION_TERM(i) MAX(r[i].term, r[i].markTerm)
#endif

hidden byte p, q, attempt, supporterCount, leader, leaderTerm;
hidden byte isCommitPossible, isCatchUpPossible;
hidden short finalEntry;

/* Needs every peer, so it is only called with an empty downSet. */
inline completeProbes() {
  for (p : 0 .. REPLICAS - 1) {
    completeProbe(p)
  }
}

/* A leader stays unless it lacks a quorum or a rejection carries a higher term. */
inline findSurvivingLeader() {
  leader = NO_LEADER;
  FOR_LIVE(p)
    supporterCount = 0;
    FOR_LIVE(q)
      supporterCount = supporterCount + CAN_ACCEPT(q, r[p].term);
      if
      :: !r[q].isFenced && REJECTION_TERM(q) > r[p].term -> stepDown(p)
      :: else
      fi
    END_FOR;
    if
    :: r[p].role == LEADER && supporterCount >= MAJORITY -> leader = p
    :: else -> stepDown(p)
    fi
  END_FOR
}

/* Replica p stands if its pre-vote succeeds. */
inline electLeader() {
  FOR_LIVE(p)
    supporterCount = 1;
    FOR_LIVE(q)
      supporterCount = supporterCount + (q != p && CAN_SUPPORT(q, p, FINAL_TERM))
    END_FOR;
    if
    :: leader == NO_LEADER && CAN_STAND(p, FINAL_TERM) && supporterCount >= MAJORITY ->
      startElection(p, FINAL_TERM);
      FOR_LIVE(q)
        if
        :: r[p].role == CANDIDATE && CAN_SUPPORT(q, p, FINAL_TERM) -> grantVote(q, p)
        :: else
        fi
      END_FOR;
      leader = p
    :: else
    fi
  END_FOR
}

inline replicateFinalEntry() {
  FOR_LIVE(p)
    if
    :: p != leader && CAN_ACCEPT(p, leaderTerm) -> acceptAppend(p, leaderTerm, finalEntry)
    :: else
    fi
  END_FOR
}

inline commitFinalEntry() {
  findSurvivingLeader();
#ifndef WITHOUT_MARK_REFRESH
  if
  :: downSet == 0 && leader == NO_LEADER ->
    for (p : 0 .. REPLICAS - 1) {
      resetProbe(p, HAS_MARK(p))
    }
    completeProbes()
  :: else
  fi;
#endif
  electLeader();
  isCommitPossible = leader != NO_LEADER;
  assert(isCommitPossible);
  leaderTerm = r[leader].term;
  if
  :: finalEntry & TERM_ENTRIES(leaderTerm)
  :: else -> finalEntry = NEXT_ENTRY(leader); appendEntry(leader)
  fi;
  replicateFinalEntry();
  isCommitPossible = (committedLog & finalEntry) != 0;
  assert(isCommitPossible);
#ifdef SECOND_WAY
  FOR_LIVE(p)
    if
    :: r[p].freshEntries & directlyCommitted & finalEntry -> admitReplica(p, leaderTerm, finalEntry)
    :: else
    fi
  END_FOR
#endif
}

inline checkProgress() {
  supporterCount = 0;
  for (p : 0 .. REPLICAS - 1) {
    supporterCount = supporterCount + IS_READY(p)
  }
  if
  :: downSet == 0 || supporterCount >= MAJORITY ->
    if
    :: downSet == 0 -> completeProbes()
    :: else
    fi;
    /* A replica that joins with a higher term deposes the leader, so this runs twice. */
    finalEntry = 0;
    for (attempt : 1 .. 2) {
      commitFinalEntry()
    }
    FOR_LIVE(p)
      isCatchUpPossible = IS_READY(p) && r[p].log == r[leader].log;
#if !defined(SECOND_WAY) && !defined(REQUIRE_JOIN_WITH_PEER_DOWN)
      /* The cost of having one way in: a fenced replica waits until all its peers answer. */
      isCatchUpPossible = isCatchUpPossible || r[p].isFenced;
#endif
      assert(isCatchUpPossible)
    END_FOR
  :: else
  fi
}
