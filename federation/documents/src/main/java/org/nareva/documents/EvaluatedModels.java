package org.nareva.documents;

import org.nareva.config.ConfigException;
import org.nareva.config.Task;
import org.nareva.config.TaskKind;
import org.nareva.protocol.v1.Version;

/**
 * The models that an evaluation carries to the sites, as its task's version 0. Nobody has published
 * them, so the read API withholds their files, and the audit checks only their hash.
 */
public final class EvaluatedModels {
  @FunctionalInterface
  public interface RecordReader {
    Version readRecord(long number) throws InterruptedException;
  }

  private EvaluatedModels() {}

  /** Returns whether {@code artifact} of {@code version} is a file of such models. */
  public static boolean isWithheld(Version version, Artifact artifact, RecordReader records)
      throws InterruptedException {
    if ((artifact != Artifact.WEIGHTS && artifact != Artifact.OPTIMIZER_STATE)
        || version.getTask().getId().equals(Task.FIRST_ID)) {
      return false;
    }
    Version original = version;
    while (isCopy(original)) {
      original = records.readRecord(original.getRepublishedVersion());
    }
    try {
      return original.getTask().hasDefinition()
          && artifact.getBlob(original).equals(artifact.getBlob(version))
          && Task.parse(original.getTask().getDefinition()).getKind() == TaskKind.EVALUATION;
    } catch (ConfigException _) {
      return false; // The audit reports the definition.
    }
  }

  private static boolean isCopy(Version version) {
    return (version.getOrigin() == Version.Origin.RESTORED
            || version.getOrigin() == Version.Origin.REPUBLISHED)
        && version.getRepublishedVersion() >= 0
        && version.getRepublishedVersion() < version.getNumber();
  }
}
