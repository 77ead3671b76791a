package org.nareva.site.training;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nareva.config.ConfigException;
import org.nareva.config.InitialModel;
import org.nareva.config.NodeConfig;
import org.nareva.config.TrainerConfig;
import org.nareva.model.ModelFile;
import org.nareva.model.Trainer;
import org.nareva.model.heldout.BuiltInScorer;
import org.nareva.model.heldout.EvaluationRequest;
import org.nareva.model.heldout.ModelBundle;
import org.nareva.model.heldout.ModelBundle.Member;
import org.nareva.model.heldout.ModelEvaluation;
import org.nareva.model.heldout.ScoreSum;
import org.nareva.privacy.SiteSum;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import org.nareva.records.FeatureMap;
import org.nareva.records.HeldOutTable;
import org.nareva.records.RecordSchema;
import org.nareva.records.Snapshot;
import org.nareva.site.records.SnapshotReader;
import org.nareva.site.records.SnapshotStore;
import org.nareva.tensors.TensorFile;
import org.nareva.tensors.TensorInfo;
import org.nareva.tensors.TensorNames;

/**
 * Computes a site's sum for an evaluation on request. An own model's command only returns scores:
 * the site itself reads the labels, groups the patients and clips them.
 */
public final class ModelEvaluator implements Trainer, SnapshotReader {
  /** The site's command, and the local model that it is tried on. */
  private record OwnScorer(CommandTrainer command, Path trialFile, TensorInfo trialModel) {}

  private final ModelEvaluation evaluation;
  private final List<EvaluationRequest.Model> models;
  private final Snapshot snapshot;
  private final HeldOutTable table;
  private final @Nullable OwnScorer ownScorer;

  public ModelEvaluator(NodeConfig config, SnapshotStore store) throws IOException {
    evaluation = config.getRoster().findEvaluation().orElseThrow();
    models = evaluation.getRequest().models();
    if (evaluation.getRequest().hasOwnModel()) {
      ConfigException.require(
          config.getTrainer().isPresent() && config.getPolicy().trustsTrainerClipping(),
          "an own model's evaluation needs trust_trainer_clipping = true in policy.toml, and a trainer in the task's rule; a rule without columns may use the site's [trainer]");
    }
    snapshot = store.openSnapshot();
    table =
        new HeldOutTable(
            snapshot, Objects.requireNonNull(config.getRoster().getSettings().records()));
    TrainerConfig trainer = config.getTrainer().orElse(null);
    ownScorer = trainer == null ? null : createScorer(config, trainer, table.readUnlabelled());
  }

  @Override
  public Snapshot getSnapshot() {
    return snapshot;
  }

  @Override
  public float[] computeUpdate(float[] model, long round) {
    throw new UnsupportedOperationException("an evaluation has no update");
  }

  /** Refuses a bundle that {@link #computeSum} could fail on, without reading a record. */
  void checkBundle(TrainingInput bundle) throws IOException {
    List<Member> members = listMembers(bundle);
    for (int index = 0; index < models.size(); index++) {
      TensorInfo info = members.get(index).info();
      RecordSchema schema = models.get(index).records();
      if (info.layout().getValueCount() != models.get(index).valueCount()) {
        throw new RefusedException(Reason.INVALID_MODEL, "the task names another model");
      }
      if (schema != null) {
        var _ = FeatureMap.fromModel(info, schema);
      } else if (!hasTrialLayout(info)) {
        throw new RefusedException(Training.LAYOUT_REFUSAL);
      }
    }
  }

  SiteSum computeSum(TrainingInput bundle, long round) throws IOException, InterruptedException {
    return computeSum(listMembers(bundle), round);
  }

  /** Does a round's work, with zeros for a built-in model. */
  void runTrial() throws IOException, InterruptedException {
    try (TensorFile own = ownScorer == null ? null : ModelFile.openFinite(ownScorer.trialFile())) {
      List<Member> members = new ArrayList<>();
      for (EvaluationRequest.Model model : models) {
        TrainingInput zeros = TrainingInput.createZeros(model.valueCount());
        members.add(
            own != null && model.records() == null
                ? new Member(own, own)
                : new Member(zeros, zeros.getValues()));
      }
      var _ = computeSum(members, TrainerTrial.ROUND);
    }
  }

  private SiteSum computeSum(List<Member> members, long round)
      throws IOException, InterruptedException {
    List<double[]> scores = new ArrayList<>();
    for (int index = 0; index < models.size(); index++) {
      RecordSchema schema = models.get(index).records();
      scores.add(
          schema == null
              ? Objects.requireNonNull(ownScorer)
                  .command()
                  .scoreRows(members.get(index), round, table.getRowCount())
              : BuiltInScorer.scoreRows(table, schema, members.get(index)));
    }
    ScoreSum sum = evaluation.createSum();
    sum.addTable(table, scores);
    return sum.computeTotal();
  }

  private List<Member> listMembers(TrainingInput bundle) {
    List<Member> members = new ArrayList<>();
    while (members.size() < models.size()) {
      members.add(ModelBundle.selectMember(bundle, bundle.getValues(), members.size()));
    }
    return members;
  }

  private boolean hasTrialLayout(TensorInfo model) throws IOException {
    TensorInfo expected = Objects.requireNonNull(ownScorer).trialModel();
    return model.layout().equals(expected.layout())
        && TensorNames.parseMetadata(model.metadata())
            .findDifference(TensorNames.parseMetadata(expected.metadata()))
            .isEmpty();
  }

  private static OwnScorer createScorer(NodeConfig config, TrainerConfig trainer, Snapshot records)
      throws IOException {
    Path trialFile = trainer.trialModel();
    if (trialFile == null) {
      trialFile =
          config
              .selectFirstTask()
              .readInitialModel()
              .map(InitialModel::file)
              .orElseThrow(() -> new ConfigException("an evaluation needs trainer.trial_model"));
    }
    return new OwnScorer(
        CommandTrainer.createScorer(config, trainer, records),
        trialFile,
        TensorFile.readInfo(trialFile));
  }
}
