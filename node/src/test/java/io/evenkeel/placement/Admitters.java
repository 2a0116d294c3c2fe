package io.evenkeel.placement;

import io.evenkeel.map.MapSource;
import io.evenkeel.placement.bank.Ledger;
import io.evenkeel.placement.gate.Passes;
import io.evenkeel.placement.gate.Shortages;
import io.evenkeel.placement.gate.Window;
import io.evenkeel.placement.moves.MoveDriver;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.replication.Placer;
import io.evenkeel.runtime.Network;
import java.time.Duration;
import java.util.HashMap;

/** Gives the tests of other packages the placer that a leader has. */
public final class Admitters {
  private Admitters() {}

  public static Placer beside(
      MoveDriver moves, MoveDriver.Tools tools, MapSource maps, Ledger ledger, Network network) {
    var waits = new BalanceWaits(tools.loop(), () -> {});
    var windows = new HashMap<Long, Window>();
    var placing =
        new Placing(
            tools.loads(),
            ledger,
            new Shortages(tools.loop()),
            waits,
            index ->
                windows.computeIfAbsent(
                    index,
                    _ ->
                        new Window(
                            tools.loop(), () -> Duration.ofMillis(20), () -> Duration.ZERO)));
    return new Admitter(
        tools.loop(),
        maps,
        moves,
        placing,
        tools.tickets(),
        new Passes(tools.loop(), network, maps, () -> SteeredWords.NONE, 1));
  }
}
