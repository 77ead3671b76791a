package org.nareva.keyholder.checkpoint;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.BindableService;
import io.grpc.stub.StreamObserver;
import java.util.List;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.protocol.Registers;
import org.nareva.protocol.v1.WatermarkRegister;
import org.nareva.protocol.v1.WatermarkRegistersGrpc;
import org.nareva.transport.Callers;

/**
 * This holder's copy of the national group's recovery watermark. It needs no national epoch, since
 * a replica uses it before the group has a leader.
 */
public final class WatermarkSection implements CheckpointSection {
  private static final String NAME = "watermark";

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public ByteString merge(ByteString stored, ByteString offered, Roster roster) {
    return Registers.update(parseRegister(stored), parseRegister(offered)).toByteString();
  }

  @Override
  public ByteString inherit(ByteString stored, List<ByteString> reported, Roster roster) {
    return reported.stream()
        .map(WatermarkSection::parseRegister)
        .reduce(parseRegister(stored), Registers::merge)
        .toByteString();
  }

  public static BindableService createService(HolderCheckpoint checkpoint) {
    return new WatermarkRegistersGrpc.WatermarkRegistersImplBase() {
      @Override
      public void updateRegister(
          WatermarkRegister request, StreamObserver<WatermarkRegister> response) {
        Callers.require(caller -> caller.role() == Role.NATIONAL);
        checkpoint.updateSection(NAME, request.toByteString());
        response.onNext(parseRegister(checkpoint.getSection(NAME)));
        response.onCompleted();
      }
    };
  }

  /** Another holder's invalid value counts as an empty one. */
  private static WatermarkRegister parseRegister(ByteString value) {
    try {
      return WatermarkRegister.parseFrom(value);
    } catch (InvalidProtocolBufferException _) {
      return WatermarkRegister.getDefaultInstance();
    }
  }
}
