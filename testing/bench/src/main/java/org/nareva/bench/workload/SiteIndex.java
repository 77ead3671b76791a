package org.nareva.bench.workload;

/** A site by the index of its region and its index in that region. */
public record SiteIndex(int region, int site) {
  public static String formatRegionId(int region) {
    return "region" + region;
  }

  public String formatRegionId() {
    return formatRegionId(region);
  }

  /** Returns the site's id in the roster. */
  public String formatId() {
    return formatRegionId() + "-site-" + site;
  }
}
