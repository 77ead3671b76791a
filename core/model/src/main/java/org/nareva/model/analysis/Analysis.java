package org.nareva.model.analysis;

import java.util.List;
import tools.jackson.databind.node.ObjectNode;

/** The parsed parameters of a one-round task. Immutable. */
public interface Analysis {
  /** Returns the number of coordinates that the sites sum. They are the first of a release. */
  int getLength();

  /** Returns the columns that a site reads, besides the patient id and the task's records table. */
  List<String> listColumns();

  /**
   * Returns a table of the expected 95% intervals, whose first row is its header.
   *
   * @param deviation as in {@link NoisedTotal}
   */
  List<List<String>> forecastIntervals(double deviation);

  /**
   * Returns the properties of the {@link AnalysisResult}. The audit reproduces their text, so an
   * implementation uses StrictMath, and a release must not change it for an existing task.
   */
  ObjectNode estimateResult(NoisedTotal total);
}
