package org.nareva.config;

/** What a roster member may do. */
public enum Role {
  SITE,
  REGION,
  NATIONAL,
  KEY_HOLDER,
  OPERATOR;

  public boolean isAggregator() {
    return this == REGION || this == NATIONAL;
  }

  /** Returns whether a node of this role has an API address that others dial. */
  public boolean isServer() {
    return isAggregator() || this == KEY_HOLDER;
  }
}
