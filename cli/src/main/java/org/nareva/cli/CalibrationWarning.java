package org.nareva.cli;

import java.io.PrintWriter;
import org.nareva.model.RiskCalibration;

/** Tells the reader of a version that its probabilities are not reliable. */
final class CalibrationWarning {
  private CalibrationWarning() {}

  static void printIfUnreliable(PrintWriter err, RiskCalibration calibration) {
    if (calibration == RiskCalibration.UNRELIABLE) {
      err.println(
          "Warning: this version's risk_calibration is unreliable. Because of the privacy noise, its mean predicted risk may be off by over 25%, or its Brier score worse than a constant's. Use a version without this warning, or adapt this one with 'nareva model finetune'.");
    } else if (calibration == RiskCalibration.UNCALIBRATED) {
      err.println(
          "Warning: this version's risk_calibration is uncalibrated. The calibrated optimizer did not produce it, so its mean predicted risk may be several times the observed rate. Measure that with 'nareva model evaluate', and correct it with 'nareva model finetune'.");
    }
  }
}
