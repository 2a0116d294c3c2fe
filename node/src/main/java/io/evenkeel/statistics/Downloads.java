package io.evenkeel.statistics;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.index.Edition;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.NodeRequest;
import io.evenkeel.wire.Since;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fetches whole versions of one edition. Their rare terms can take 40 MB, which as one message to
 * each of many routers would fill a server's heap. So they come a part at a time. Thread-safe.
 */
final class Downloads {
  private static final Duration TIMEOUT = Duration.ofSeconds(6);

  /** Asks for a part of the {@link RareCounts} with that digest. It fails if they are not kept. */
  @Since(17)
  record AskPart(Edition edition, long digest, int number) implements NodeRequest<Part> {
    @Override
    public boolean bulky() {
      return true;
    }

    Part in(Stream<Published> kept) {
      return kept.flatMap(each -> Stream.ofNullable(each.rare()))
          .filter(rare -> rare.digest() == digest)
          .findFirst()
          .map(rare -> new Part(rare.parts().get(number)))
          .orElseThrow(() -> ApiException.blocked("those counts are no longer kept"));
    }
  }

  @Since(17)
  record Part(byte[] packed) {}

  private record Download(long digest, CompletableFuture<RareCounts> result) {}

  private final Edition edition;
  private final Calls calls;
  private @Nullable Download latest;

  Downloads(Edition edition, Calls calls) {
    this.edition = edition;
    this.calls = calls;
  }

  /** The server's answer, with any version in it made whole. */
  CompletableFuture<Fetch.Found> call(Address server, Fetch fetch, Duration timeout) {
    return calls
        .call(server, fetch, timeout)
        .thenCompose(
            found -> {
              Published published = found.published();
              return published == null
                  ? completedFuture(found)
                  : whole(published, server).thenApply(all -> new Fetch.Found(all, false));
            });
  }

  /** Callers that want the same counts at once share one download. */
  synchronized CompletableFuture<Published> whole(Published published, Address server) {
    RareCounts rare = published.rare();
    if (rare == null || rare.isWhole()) {
      return completedFuture(published);
    }
    if (latest == null
        || latest.digest != rare.digest()
        || latest.result.isCompletedExceptionally()) {
      latest = new Download(rare.digest(), rest(rare, new ArrayList<>(rare.parts()), server));
    }
    return latest.result.thenApply(published::with);
  }

  private CompletableFuture<RareCounts> rest(RareCounts rare, List<byte[]> parts, Address server) {
    if (parts.size() == rare.partCount()) {
      return completedFuture(
          new RareCounts(rare.floor(), rare.digest(), parts.size(), List.copyOf(parts)));
    }
    return calls
        .call(server, new AskPart(edition, rare.digest(), parts.size()), TIMEOUT)
        .thenCompose(
            part -> {
              parts.add(part.packed);
              return rest(rare, parts, server);
            });
  }
}
