package org.nareva.cli.model;

import java.io.PrintWriter;
import org.nareva.model.hospital.RiskCalibration;

/** Tells the reader of a version that its probabilities may be wrong. */
final class CalibrationWarning {
  private CalibrationWarning() {}

  static void printWarning(PrintWriter err, RiskCalibration calibration) {
    if (calibration != RiskCalibration.UNASSESSED) {
      err.printf(
          "Warning: this version's risk_calibration is %s: %s. Its predicted risks may be far from"
              + " your patients' rates. Measure that with 'nareva model evaluate', and correct it"
              + " with 'nareva model recalibrate'.%n",
          calibration.getLabel(),
          calibration == RiskCalibration.UNRELIABLE
              ? "the privacy noise is high"
              : "training does not ensure calibration");
    }
  }
}
