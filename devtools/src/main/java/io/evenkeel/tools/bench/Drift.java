package io.evenkeel.tools.bench;

import io.evenkeel.tools.corpus.Write;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * A new word is in 3% of the writes, while every other bulk deletes from a tenth of the servers.
 */
final class Drift implements Trouble {
  static final String WORD = "trending2026";
  private static final int SERVERS_PER_VICTIM = 10;

  /** Shares no factor with the stream's round, so that adds and edits get the word alike. */
  private static final int WRITES_PER_WORD = 33;

  private final Target target;
  private final List<String> victims;
  private int bulks;

  Drift(Target target, Part part) {
    this.target = target;
    List<String> servers = target.servers();
    victims =
        IntStream.iterate(
                part.index() * SERVERS_PER_VICTIM,
                i -> i < servers.size(),
                i -> i + part.count() * SERVERS_PER_VICTIM)
            .mapToObj(servers::get)
            .toList();
  }

  @Override
  public Optional<Supplier<List<Write>>> insteadOfBulk(int count) {
    if (victims.isEmpty() || bulks++ % 2 == 0) {
      return Optional.empty();
    }
    String victim = victims.get(bulks / 2 % victims.size());
    return Optional.of(
        () ->
            target
                .uneditedOn(victim, count)
                .mapToObj(number -> new Write(Write.Kind.DELETE, number, 1))
                .toList());
  }

  @Override
  public String ending(Write write) {
    return write.revision() % WRITES_PER_WORD == 0 ? " " + WORD : "";
  }
}
