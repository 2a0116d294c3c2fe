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
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.NodeRequest;
import io.evenkeel.wire.Hashes;
import io.evenkeel.wire.Since;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a next page needs, and its cursor has no room for. The {@linkplain Keepers keepers} remember
 * such notes, so that the page may go through any router. A key stands for one note for as long as
 * that is kept. Thread-safe.
 */
public final class KeptNotes {
  /** A small note whose key begins so outlasts the keepers' restarts, and their replacement. */
  private static final String LASTING = "from ";

  private static final byte[] TOKEN = {};

  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** A note that is in use is told again this often, so that it is not the next to be dropped. */
  private static final Duration REMIND = Duration.ofSeconds(10);

  /** Tells a keeper a note, or asks for it if there is none. */
  record Exchange(String key, byte @Nullable [] note) implements NodeRequest<Known> {}

  /**
   * Asks a keeper for the lasting note of a key, or one that it may have had and dropped, unless
   * that is this one. It fails unless the keeper has the token.
   */
  @Since(NoteHandover.LEVEL)
  record Recall(long token, String key, byte[] note) implements NodeRequest<Known> {}

  /** What became of a note that was to be remembered. */
  public enum Outcome {
    KEPT,
    NO_KEEPER,
    KEY_TAKEN
  }

  /** The keeper's note of that key, or null if it has none but the one that it was told. */
  record Known(byte @Nullable [] note) {}

  private record Told(String key, long noteHash, Replica keeper) {}

  /** The notes that were used last. */
  private static final class Memory {
    private static final long MOST_BYTES = 32 << 20;
    private static final int BYTES_PER_NOTE = 200;

    private final LinkedHashMap<String, byte[]> notes = new LinkedHashMap<>(16, 0.75f, true);
    private long bytes;

    synchronized byte @Nullable [] get(String key) {
      return notes.get(key);
    }

    /** Keeps the note and returns null, or else returns the other one that has its key. */
    synchronized byte @Nullable [] offer(String key, byte[] note) {
      byte[] older = notes.putIfAbsent(key, note);
      bytes += older == null ? weigh(Map.entry(key, note)) : 0;
      while (bytes > MOST_BYTES) {
        bytes -= weigh(notes.pollFirstEntry());
      }
      return Arrays.equals(older, note) ? null : older;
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
  static void serve(Loop loop, Calls calls, Keepers keepers, Path file) {
    var kept = new Memory();
    var lasting = new NoteFile(loop, file);
    NoteHandover.start(loop, calls, keepers, lasting);
    calls.serve(
        Recall.class,
        loop,
        recall -> {
          if (lasting.get(keyOf(recall.token)) == null) {
            throw ApiException.blocked("this server lacks the notes of that time");
          }
          return completedFuture(new Known(lasting.getOrDropped(recall.key, recall.note)));
        });
    calls.serve(
        Exchange.class,
        Runnable::run,
        exchange ->
            exchange.key.startsWith(LASTING)
                ? completedFuture(exchange).thenComposeAsync(_ -> answer(exchange, lasting), loop)
                : completedFuture(
                    new Known(
                        exchange.note == null
                            ? kept.get(exchange.key)
                            : kept.offer(exchange.key, exchange.note))));
  }

  private static CompletableFuture<Known> answer(Exchange exchange, NoteFile lasting) {
    byte[] older = lasting.get(exchange.key);
    return older == null && exchange.note != null
        ? lasting.add(exchange.key, exchange.note).thenApply(_ -> new Known(null))
        : completedFuture(new Known(Arrays.equals(older, exchange.note) ? null : older));
  }

  /**
   * Leaves these runs of the keepers a <em>token</em>: a lasting note that is found later only
   * where their other lasting notes are. Gives its name, or nothing while some keeper may be of a
   * release that hands no notes over. Fails with a 503 if none takes it.
   */
  public CompletableFuture<OptionalLong> token() {
    if (keepers.featureLevel() < NoteHandover.LEVEL) {
      return completedFuture(OptionalLong.empty());
    }
    List<ServerInfo> all = keepers.now();
    long token = Hashes.of(all.stream().map(ServerInfo::replica).toList().toString());
    return poll(all, TOKEN, keeper -> tell(keeper, keyOf(token), TOKEN))
        .thenApply(
            outcome -> {
              if (outcome != Outcome.KEPT) {
                throw ApiException.unanswered("none of the servers that note pages has answered");
              }
              return OptionalLong.of(token);
            });
  }

  private static String keyOf(long token) {
    return NoteFile.key(LASTING + "token " + token, 0);
  }

  /**
   * Leaves a small note that lasts. Only a keeper that has the {@link #token} is believed when it
   * knows no other note of the key, so there is no keeper once all of those are gone.
   *
   * @param note one of a few kinds
   * @param sinceMillis when what the note is about began. The key counts as taken once a note of
   *     another kind that was no older has had to make room
   */
  public CompletableFuture<Outcome> rememberUnder(
      long token, String name, long sinceMillis, byte[] note) {
    String key = NoteFile.key(LASTING + name, sinceMillis);
    return remember(key, note, () -> recall(token, key, note), false);
  }

  /** What {@link #rememberUnder} would say to a note of a new kind. It leaves none. */
  public CompletableFuture<Outcome> recallUnder(long token, String name, long sinceMillis) {
    String key = NoteFile.key(LASTING + name, sinceMillis);
    return own.get(key) != null
        ? completedFuture(Outcome.KEY_TAKEN)
        : recall(token, key, new byte[0]);
  }

  /** It hears every keeper out, since most may have just returned, and lack the latest notes. */
  private CompletableFuture<Outcome> recall(long token, String key, byte[] note) {
    List<ServerInfo> all = keepers.now();
    var recall = new Recall(token, key, note);
    return poll(all, all.size(), note, keeper -> calls.call(keeper.address(), recall, TIMEOUT));
  }

  /** Leaves a note in memory. This router has it even if no keeper does. */
  public CompletableFuture<Outcome> remember(String key, byte[] note) {
    return remember(key, note, () -> poll(keepers.now(), note, keeper -> ask(keeper, key)), true);
  }

  private CompletableFuture<Known> ask(ServerInfo keeper, String key) {
    return calls.call(keeper.address(), new Exchange(key, null), TIMEOUT);
  }

  /**
   * The keepers are first asked for a new key, since one that has restarted would take any note.
   */
  private CompletableFuture<Outcome> remember(
      String key, byte[] note, Supplier<CompletableFuture<Outcome>> asking, boolean evenAlone) {
    byte[] known = own.get(key);
    CompletableFuture<Outcome> asked =
        known != null
            ? completedFuture(Arrays.equals(known, note) ? Outcome.KEPT : Outcome.KEY_TAKEN)
            : asking.get();
    return asked
        .thenCompose(
            outcome ->
                outcome == Outcome.KEPT
                    ? poll(keepers.now(), note, keeper -> tell(keeper, key, note))
                    : completedFuture(outcome))
        .whenComplete(
            (outcome, _) -> {
              if (outcome == Outcome.KEPT || (evenAlone && outcome != Outcome.KEY_TAKEN)) {
                var _ = own.offer(key, note);
              }
            });
  }

  private CompletableFuture<Outcome> poll(
      List<ServerInfo> all, byte[] note, Function<ServerInfo, CompletableFuture<Known>> call) {
    return poll(all, all.size() / 2 + 1, note, call);
  }

  /** Completes once a keeper has another note, enough have none, or all have been tried. */
  private CompletableFuture<Outcome> poll(
      List<ServerInfo> all,
      int enough,
      byte[] note,
      Function<ServerInfo, CompletableFuture<Known>> call) {
    var outcome = new CompletableFuture<Outcome>();
    var agreed = new AtomicInteger();
    Consumer<Known> heard =
        reply -> {
          if (reply.note != null && !Arrays.equals(reply.note, note)) {
            outcome.complete(Outcome.KEY_TAKEN);
          } else if (agreed.incrementAndGet() >= enough) {
            outcome.complete(Outcome.KEPT);
          }
        };
    var _ =
        Futures.all(
                all.stream()
                    .map(keeper -> call.apply(keeper).thenAccept(heard).handle((_, _) -> true))
                    .toList())
            .thenRun(() -> outcome.complete(agreed.get() > 0 ? Outcome.KEPT : Outcome.NO_KEEPER));
    return outcome;
  }

  private CompletableFuture<Known> tell(ServerInfo keeper, String key, byte[] note) {
    var telling = new Told(key, Hashes.of(note, 0, note.length), keeper.replica());
    CompletableFuture<Known> reply = told.getIfPresent(telling);
    if (reply == null || reply.isCompletedExceptionally()) {
      reply = calls.call(keeper.address(), new Exchange(key, note), TIMEOUT);
      told.put(telling, reply);
    }
    return reply;
  }

  /** The note of a key. Fails with a 503 if a keeper that might know it did not say. */
  public CompletableFuture<Optional<byte[]>> find(String key) {
    byte[] known = own.get(key);
    return known != null ? completedFuture(Optional.of(known)) : askKeepers(key);
  }

  private CompletableFuture<Optional<byte[]>> askKeepers(String key) {
    var first = new CompletableFuture<Optional<byte[]>>();
    var answered =
        keepers.now().stream()
            .map(
                keeper ->
                    ask(keeper, key)
                        .handle(
                            (known, failure) -> {
                              if (failure == null && known.note != null) {
                                first.complete(Optional.of(known.note));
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
