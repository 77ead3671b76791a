package org.nareva.replication;

/** An uploader that can also send its payload to a follower. No method may block. */
public interface CopySource {
  void startCopy(String replicaId, long offset);

  void stopCopy();
}
