package org.nareva.transport;

import io.grpc.Context;
import java.util.function.Predicate;
import org.nareva.config.Member;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;

/** The authenticated caller, on the thread of an {@link RpcServer} handler or interceptor. */
public final class Callers {
  static final Context.Key<Member> CALLER = Context.key("nareva-caller");

  private Callers() {}

  public static Member getCaller() {
    Member caller = CALLER.get();
    if (caller == null) {
      throw new IllegalStateException("this thread is not handling a call");
    }
    return caller;
  }

  /** Returns the caller, or throws an UNAUTHORIZED refusal if it is not {@code authorized}. */
  public static Member require(Predicate<Member> authorized) {
    Member caller = getCaller();
    if (!authorized.test(caller)) {
      throw createUnauthorized(caller);
    }
    return caller;
  }

  static RefusedException createUnauthorized(Member caller) {
    return new RefusedException(
        Reason.UNAUTHORIZED, caller.role() + " " + caller.id() + " may not make this call");
  }
}
