package org.nareva.bench.history;

import java.util.Set;

/** A behaviour of the {@link MockFederation} in round 2, with the rules that it breaks. */
enum Scenario {
  NO_FAULT,
  UPLOAD_RESUMED,
  UPLOAD_RESTARTED_AFTER_REGION_WIPED,
  UPLOAD_RESTARTED_AT_STANDBY,
  SITE_KILLED_BEFORE_LEDGER_COMMIT,
  SITE_KILLED_AFTER_LEDGER_COMMIT,
  SITE_WIPED_BEFORE_RESERVATION,
  REGION_ISOLATED,
  NATIONAL_TIER_ISOLATED,
  REGION_REFUSED_WITH_SEVEN_RECEIPTS,
  ONE_COPY_LEFT_AFTER_WIPE,
  DIFFERENT_FILE_CORRUPTED_ON_EACH_DISK,

  DOUBLE_COUNT("wrong_aggregate"),
  LISTED_TWICE("duplicate_contribution", "wrong_aggregate"),
  AGGREGATE_OFF_BY_ONE("wrong_aggregate"),
  INVENTED_HEADER("unknown_contribution"),
  WRONG_SITE_COUNT("wrong_site_count"),
  LOST_RECEIPT("lost_receipt"),
  LOST_REGION("lost_receipt"),
  UPLOAD_RESTARTED("upload_restarted"),
  UPLOAD_RESTARTED_AFTER_EARLIER_MOVE("upload_restarted"),
  UPLOAD_RESTARTED_TWICE_AT_STANDBY("upload_restarted"),
  REDRAWN_NOISE("redrawn_noise", "second_header", "understated_spend"),
  REDRAWN_NOISE_AFTER_WIPE("redrawn_noise", "second_header", "understated_spend"),
  SEND_BEFORE_LEDGER_COMMIT("sent_before_ledger"),
  PAYMENT_WITHOUT_GRANT("ungranted_release"),
  PAYMENT_AFTER_EXPIRY("ungranted_release"),
  PAYMENT_UNDER_DELAYED_GRANT("ungranted_release"),
  UPLOAD_WITHOUT_RESERVATION("sent_before_reservation"),
  TOTAL_FORGOTTEN_AFTER_WIPE("understated_spend"),
  UNDERSTATED_COST("understated_spend"),
  CAP_EXCEEDED("cap_exceeded", "false_charge"),
  NO_NOISE("missing_noise"),
  QUANTIZATION_STEP_TOO_LARGE("missing_noise"),
  QUANTIZATION_STEP_EVEN("missing_noise"),
  QUANTIZATION_STEP_EXCEEDED("missing_noise"),
  UNMASKED_UPLOAD("unmasked_payload"),
  UNMASKED_SUMMARY("unmasked_payload"),
  SHARED_KEY("reused_mask"),
  SEVEN_SITE_SUMMARY("small_sum", "second_summary"),
  SUMMARIES_THAT_DIFFER_BY_ONE_SITE("second_summary"),
  SECOND_SPEC("second_spec"),
  SECOND_MANIFEST("second_manifest"),
  FOUR_APPROVALS("too_few_approvals"),
  LATE_UPDATE_LISTED("late_update"),
  LATE_UPDATE_ADDED("wrong_aggregate"),
  STALE_READ("stale_read"),
  WIPED_REPLICA_NOT_REBUILT("minority_of_disks"),
  VERSION_ON_ONE_DISK_BEFORE_WIPE("minority_of_disks"),
  VERSION_ON_ONE_DISK_WITH_OTHER_FILE_CORRUPTED("minority_of_disks"),
  CHECKPOINT_ON_ONE_DISK("minority_of_disks"),
  VERSION_ON_ONE_DISK("minority_of_disks"),
  VERSION_REPLICATED_AFTER_READ("minority_of_disks"),
  VERSION_CORRUPTED_EVERYWHERE("version_lost"),
  SCATTERED_COPIES_WITHOUT_FAULT("minority_of_disks"),
  SCATTERED_WITH_ONE_COPY_OF_A_FILE("version_lost"),
  VERSION_FORKED("version_forked", "uncertified_version", "uncopied_version"),
  CERTIFICATE_AT_FOUR_HOLDERS("uncertified_version"),
  CERTIFICATES_OF_TWO_EPOCHS("uncertified_version"),
  SERVED_WITHOUT_REGIONAL_COPY("uncopied_version"),
  HOLDER_SIGNS_TWO_RECORDS("conflicting_vote"),
  HOLDER_IGNORES_LATER_EPOCH("fenced_vote"),
  BROKEN_CHAIN("broken_chain"),
  WRONG_WEIGHTS_SERVED("wrong_artifact"),
  MARKER_IN_CALL("leaked_marker"),
  MARKER_IN_LOG("leaked_marker"),
  RAW_UPDATE_IN_TRAILER("leaked_marker"),
  UNREADABLE_LEDGER("incomplete_history");

  @SuppressWarnings("ImmutableEnumChecker") // Set.of is immutable.
  final Set<String> expectedRules;

  Scenario(String... expectedRules) {
    this.expectedRules = Set.of(expectedRules);
  }
}
