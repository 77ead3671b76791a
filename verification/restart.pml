/*
 * The restart token of one of 3 replicas (RestartTokens.java): a disk that a peer vouches for has
 * everything that its replica has acknowledged. To fence.pml, that restart is then a pause.
 */
#define PEERS 2

/* A disk's content is the number of the last process that acknowledged something on it. */
byte content, token, savedContent, savedToken;
byte acknowledged;

/* The replica's process. */
byte startId = 1, presentedToken, storedToken;
bool isRunning = true, hasMark = true, isVouched;
bool hasReached[PEERS];

/* The peers' memory, and a delayed request to store a token. */
byte lastStartId[PEERS], heldToken[PEERS];
bool vouches[PEERS];
byte sentStartId[PEERS];

bool isVouchedDiskCurrent = true;

#ifdef WITH_ONE_TOKEN_FOR_ALL_PEERS
#define TOKEN(id, peer) ((id) * PEERS)
#else
#define TOKEN(id, peer) ((id) * PEERS + (peer))
#endif

inline recordStart(peer) {
  if
  :: lastStartId[peer] != startId ->
    vouches[peer] = heldToken[peer] != 0 && heldToken[peer] == presentedToken;
    lastStartId[peer] = startId;
    heldToken[peer] = 0
  :: else
  fi
}

active [PEERS] proctype Peer() {
  do
  :: d_step { lastStartId[_pid] = 0; heldToken[_pid] = 0; vouches[_pid] = false; sentStartId[_pid] = 0 }
  :: d_step {
      isRunning && !hasMark ->
      recordStart(_pid);
      hasReached[_pid] = true;
      isVouchedDiskCurrent = !vouches[_pid] || content == acknowledged;
      assert(isVouchedDiskCurrent);
      isVouched = isVouched || vouches[_pid]
    }
  :: d_step {
      isRunning && !hasMark ->
      hasMark = isVouched || (hasReached[0] && hasReached[1])
    }
  /* The second way, with this peer as the leader. */
  :: d_step {
      isRunning && !hasMark ->
      recordStart(_pid);
#ifndef WITHOUT_FORWARDED_START
      recordStart(1 - _pid);
#endif
      hasMark = true
    }
  /* A replica leaves a token only if it has caught up, or a peer has vouched for its disk. */
  :: d_step { isRunning && (isVouched || (hasMark && content == acknowledged)) -> sentStartId[_pid] = startId }
  :: d_step {
      sentStartId[_pid] != 0 && (lastStartId[_pid] == 0 || lastStartId[_pid] == sentStartId[_pid]) ->
      lastStartId[_pid] = sentStartId[_pid];
      heldToken[_pid] = TOKEN(sentStartId[_pid], _pid);
      vouches[_pid] = false;
      storedToken = (isRunning && startId == sentStartId[_pid] -> heldToken[_pid] : storedToken);
      sentStartId[_pid] = 0
    }
  od
}

active proctype Replica() {
  do
  :: d_step { isRunning && hasMark -> content = startId; acknowledged = startId }
  :: d_step { isRunning -> isRunning = false }
  :: d_step { isRunning -> isRunning = false; token = storedToken }
  :: d_step { savedContent = content; savedToken = token }
  :: d_step { !isRunning -> content = savedContent; token = savedToken }
  :: d_step {
      !isRunning && startId < MAX_STARTS ->
      startId++; isRunning = true; hasMark = false; hasReached[0] = false; hasReached[1] = false;
      isVouched = false; presentedToken = token; token = 0; storedToken = 0
    }
  od
}
