package io.evenkeel.tools.verify.history;

import io.evenkeel.tools.verify.history.Event.Call;
import io.evenkeel.tools.verify.history.Event.Sent;

/** How close two requests must come for the cluster to take them in either order. */
public final class Window {
  static final long MICROS = 10_000;

  /** A client cannot tell whether a link is slow, so two routers always have the widest. */
  static final long TWO_ROUTERS_MICROS = 250_000;

  private Window() {}

  /** Whether the second request began so long after the first was sent that it must follow it. */
  public static boolean separates(Call first, Sent sent, Call second) {
    return lastFree(first, sent, second.router()) < second.start();
  }

  /** The last moment at which a request through a router may begin, and yet go before this one. */
  static long lastFree(Call call, Sent sent, int router) {
    long end = sent.by() + (router == call.router() ? MICROS : TWO_ROUTERS_MICROS);
    return call.status() == Event.NO_REPLY ? end : Math.min(end, call.end());
  }
}
