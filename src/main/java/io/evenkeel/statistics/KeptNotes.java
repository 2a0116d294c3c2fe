package io.evenkeel.statistics;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.evenkeel.map.Replica;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Clock;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.NodeRequest;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a next page needs, and its cursor has no room for. The {@linkplain Keepers keepers} remember
 * such notes, so that the page may go through any router. A newer note takes the key of an older
 * one. Thread-safe.
 */
public final class KeptNotes {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** A note that is in use is told again this often, so that it is not the next to be dropped. */
  private static final Duration REMIND = Duration.ofSeconds(10);

  /** Tells a keeper a note, or asks for it if there is none. */
  record Exchange(String key, byte @Nullable [] note) implements NodeRequest<Known> {}

  /** Null unless the keeper was asked, and knows. */
  record Known(byte @Nullable [] note) {}

  private record Told(String key, int noteHash, Replica keeper) {}

  /** The notes that were used last. */
  private static final class Memory {
    private static final long MOST_BYTES = 32 << 20;
    private static final int BYTES_PER_NOTE = 200;

    private final LinkedHashMap<String, byte[]> notes = new LinkedHashMap<>(16, 0.75f, true);
    private long bytes;

    synchronized byte @Nullable [] get(String key) {
      return notes.get(key);
    }

    synchronized void put(String key, byte[] note) {
      byte[] older = notes.put(key, note);
      bytes += older == null ? weigh(Map.entry(key, note)) : note.length - older.length;
      while (bytes > MOST_BYTES) {
        bytes -= weigh(notes.pollFirstEntry());
      }
    }

    private static long weigh(Map.Entry<String, byte[]> note) {
      return (long) BYTES_PER_NOTE + note.getKey().length() + note.getValue().length;
    }
  }

  private final Memory own = new Memory();
  private final Cache<Told, CompletableFuture<Known>> told;
  private final Calls calls;
  private final Keepers keepers;

  KeptNotes(Clock clock, Calls calls, Keepers keepers) {
    this.calls = calls;
    this.keepers = keepers;
    told =
        Caffeine.newBuilder()
            .maximumSize(10_000)
            .ticker(clock::nowNanos)
            .expireAfterWrite(REMIND)
            .executor(Runnable::run)
            .build();
  }

  /** Makes this server remember what it is told. */
  static void serve(Calls calls) {
    var kept = new Memory();
    calls.serve(
        Exchange.class,
        Runnable::run,
        exchange -> {
          if (exchange.note == null) {
            return completedFuture(new Known(kept.get(exchange.key)));
          }
          kept.put(exchange.key, exchange.note);
          return completedFuture(new Known(null));
        });
  }

  /** Completes with true once a keeper has the note, and with false if none could take it. */
  public CompletableFuture<Boolean> remember(String key, byte[] note) {
    own.put(key, note);
    var taken = new CompletableFuture<Boolean>();
    List<CompletableFuture<Boolean>> each =
        keepers.now().stream()
            .map(
                keeper ->
                    tell(keeper, new Exchange(key, note))
                        .handle((_, failure) -> failure == null && taken.complete(true)))
            .toList();
    var _ = Futures.all(each).thenRun(() -> taken.complete(false));
    return taken;
  }

  private CompletableFuture<Known> tell(ServerInfo keeper, Exchange exchange) {
    var key = new Told(exchange.key, Arrays.hashCode(exchange.note), keeper.replica());
    CompletableFuture<Known> reply = told.getIfPresent(key);
    if (reply == null || reply.isCompletedExceptionally()) {
      reply = calls.call(keeper.address(), exchange, TIMEOUT);
      told.put(key, reply);
    }
    return reply;
  }

  /** The note of a key that is never used for another. */
  public CompletableFuture<Optional<byte[]>> find(String key) {
    return find(key, note -> completedFuture(Optional.of(note)));
  }

  /**
   * What a note stands for, unless no note of that key is of any use. This router or a keeper may
   * have missed the newest, so each one's is tried. Fails with a 503 if one that might know did not
   * say.
   *
   * @param reading gives nothing for a note that is out of date
   */
  public <T> CompletableFuture<Optional<T>> find(
      String key, Function<byte[], CompletableFuture<Optional<T>>> reading) {
    Map<ByteBuffer, CompletableFuture<Optional<T>>> readings = new ConcurrentHashMap<>();
    Function<byte @Nullable [], CompletableFuture<Optional<T>>> once =
        note ->
            note == null
                ? completedFuture(Optional.empty())
                : readings.computeIfAbsent(ByteBuffer.wrap(note), _ -> reading.apply(note));
    return once.apply(own.get(key))
        .exceptionally(_ -> Optional.empty())
        .thenCompose(found -> found.isPresent() ? completedFuture(found) : askKeepers(key, once));
  }

  private <T> CompletableFuture<Optional<T>> askKeepers(
      String key, Function<byte @Nullable [], CompletableFuture<Optional<T>>> reading) {
    var first = new CompletableFuture<Optional<T>>();
    var answered =
        keepers.now().stream()
            .map(
                keeper ->
                    calls
                        .call(keeper.address(), new Exchange(key, null), TIMEOUT)
                        .thenCompose(known -> reading.apply(known.note))
                        .handle(
                            (found, failure) -> {
                              if (failure == null && found.isPresent()) {
                                first.complete(found);
                              }
                              return failure == null;
                            }))
            .toList();
    var _ =
        Futures.all(answered)
            .thenApply(
                each ->
                    each.contains(false)
                        ? first.completeExceptionally(
                            ApiException.unanswered(
                                "no server has given what was kept of the page before"))
                        : first.complete(Optional.empty()));
    return first;
  }
}
