package org.nareva.derivation;

import java.util.Arrays;
import org.nareva.config.Roster;
import org.nareva.documents.RoundSpec;
import org.nareva.model.Checkpoint;
import org.nareva.model.analysis.Analysis;
import org.nareva.model.analysis.AnalysisResult;
import org.nareva.model.analysis.NoisedTotal;
import org.nareva.privacy.Calibration;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The server step of a one-round task, which turns the total into its result. */
record AnalysisStep(RoundSpec spec, Analysis analysis) {
  Checkpoint createResult(RotatedTotal.ScaledValues sums, int siteCount, boolean hasFailedSites) {
    Calibration calibration = spec.getCalibration();
    double unit = calibration.getUnit();
    double[] values = new double[analysis.getLength()];
    Arrays.setAll(values, index -> unit * sums.factor() * sums.values()[index]);
    var total =
        new NoisedTotal(values, unit * calibration.getStandardDeviation(siteCount), siteCount);
    Roster task = spec.getRoster();
    ObjectNode result =
        JsonMapper.shared()
            .createObjectNode()
            .put("task", task.getTaskId())
            .put("kind", task.getTaskKind().toString())
            .put("round", spec.getRound())
            .put("site_count", siteCount)
            .put("roster_site_count", calibration.rosterSize())
            .setAll(analysis.estimateResult(total));
    if (hasFailedSites) {
      result.withArrayProperty("notes").add("Some sites failed, and sent zeros for their records.");
    }
    return AnalysisResult.createCheckpoint(total, result);
  }
}
