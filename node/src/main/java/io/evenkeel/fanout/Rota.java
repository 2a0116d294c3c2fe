package io.evenkeel.fanout;

import java.util.List;

/**
 * What a relay of feature level 16 says of its servers. Its askers of that level then send {@link
 * Cover}s, which every relay follows. Later ones say nothing, and choose by a {@link Forecast}.
 */
final class Rota {
  private Rota() {}

  record Shift(int server, float rest, float busy) {}

  record Outlook(long fromTick, List<Shift> shifts, boolean behind) {}
}
