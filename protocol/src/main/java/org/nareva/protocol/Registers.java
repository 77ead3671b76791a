package org.nareva.protocol;

import java.util.Comparator;
import org.nareva.protocol.v1.RecoveryWatermark;
import org.nareva.protocol.v1.WatermarkRegister;

/** The rules of a {@link WatermarkRegister}, for the national tier and the key holders. */
public final class Registers {
  private static final Comparator<RecoveryWatermark> ORDER =
      Comparator.comparingLong(RecoveryWatermark::getTerm)
          .thenComparingLong(RecoveryWatermark::getIndex);

  private Registers() {}

  /** Returns {@code stored} after {@code request}, which changes nothing if its term has ended. */
  public static WatermarkRegister update(WatermarkRegister stored, WatermarkRegister request) {
    return request.getTerm() > stored.getTerm() || haveSameOwner(stored, request)
        ? merge(request, stored)
        : stored;
  }

  /** Returns the higher term with its owner, and the later watermark. */
  public static WatermarkRegister merge(WatermarkRegister first, WatermarkRegister second) {
    var result = (second.getTerm() > first.getTerm() ? second : first).toBuilder();
    WatermarkRegister later =
        ORDER.compare(second.getWatermark(), first.getWatermark()) > 0 ? second : first;
    return (later.hasWatermark() ? result.setWatermark(later.getWatermark()) : result).build();
  }

  public static boolean haveSameOwner(WatermarkRegister first, WatermarkRegister second) {
    return first.getTerm() == second.getTerm() && first.getOwnerId() == second.getOwnerId();
  }
}
