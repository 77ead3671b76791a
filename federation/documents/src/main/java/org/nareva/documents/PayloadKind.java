package org.nareva.documents;

/** Selects the bit width of a payload's vector. */
public enum PayloadKind {
  /** One site's masked release, switched to the spec's {@code upload_bits}. */
  SITE,

  /** A sum, at the modulus's full width. */
  SUMMARY;

  /** Returns the kind of a payload with {@code siteCount} headers. A summary has at least 8. */
  public static PayloadKind fromSiteCount(int siteCount) {
    return siteCount == 1 ? SITE : SUMMARY;
  }
}
