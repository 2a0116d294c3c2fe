package io.evenkeel.tools.bench;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.client.Response;
import io.evenkeel.tools.corpus.Advert;
import io.evenkeel.tools.corpus.Corpus;
import io.evenkeel.tools.corpus.Write;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Sends writes until each is acknowledged. They carry external versions, so resending or reordering
 * them never changes what the index ends up holding. Thread-safe.
 */
record VersionedSender(Target target, Corpus corpus, Trouble trouble) {
  private static final Duration BACK_OFF = Duration.ofMillis(100);
  private static final int PATIENCE_SECONDS = 180;

  private interface Route {
    CompletableFuture<Response> send(Request request);
  }

  void send(List<Write> writes) {
    send(writes, _ -> {});
  }

  /** Reports the reason each time that a write must be sent again. */
  void send(List<Write> writes, Consumer<String> failed) {
    send(writes, failed, target::sendBulk);
  }

  /**
   * Tries the URL with that number, and then each that follows. Returns the number of the first
   * that gave any reply.
   */
  int sendFrom(int urlNumber, List<Write> writes) {
    var next = new AtomicInteger(urlNumber);
    var replied = new AtomicInteger(Integer.MAX_VALUE);
    send(
        writes,
        _ -> {},
        request -> {
          int tried = next.getAndIncrement();
          return target
              .client()
              .sendAsync(request, tried)
              .thenApply(
                  reply -> {
                    replied.accumulateAndGet(tried, Math::min);
                    return reply;
                  });
        });
    return replied.get();
  }

  private void send(List<Write> writes, Consumer<String> failed, Route route) {
    long start = System.nanoTime();
    for (var left = sendOnce(writes, failed, route);
        !left.isEmpty();
        left = sendOnce(left, failed, route)) {
      if (Waits.secondsSince(start) > PATIENCE_SECONDS) {
        throw new CommandException("Writes went unacknowledged for " + PATIENCE_SECONDS + " s.");
      }
      Waits.pause(BACK_OFF);
    }
  }

  /** Returns the writes that are still to be acknowledged. */
  private List<Write> sendOnce(List<Write> writes, Consumer<String> failed, Route route) {
    var request = Request.ndjson(target.path("/_bulk"), lines(writes));
    Response reply;
    try {
      reply = route.send(request).join();
    } catch (CompletionException noReply) {
      writes.forEach(_ -> failed.accept("no reply"));
      return writes;
    }
    if (mayPassLater(reply.status())) {
      writes.forEach(_ -> failed.accept(reply.status() + " " + reply.reason()));
      return writes;
    }
    JsonNode items = reply.orThrow().json().path("items");
    var left = new ArrayList<Write>();
    for (int i = 0; i < writes.size(); i++) {
      JsonNode item = items.path(i).path(action(writes.get(i)));
      int status = item.path("status").asInt();
      if (mayPassLater(status)) {
        failed.accept(status + " " + item.at("/error/reason").asText());
        left.add(writes.get(i));
      } else if (status != 409 && (status == 0 || item.has("error"))) {
        // A 409 means that this revision or a later one is there already.
        throw new CommandException("The cluster rejected a write: " + item + ".");
      }
    }
    return left;
  }

  private static boolean mayPassLater(int status) {
    return status == 429 || status >= 500;
  }

  private static String action(Write write) {
    return write.kind() == Write.Kind.DELETE ? "delete" : "index";
  }

  private byte[] lines(List<Write> writes) {
    var out = new ByteArrayOutputStream(writes.size() * (400 + 8 * Corpus.USUAL_WORDS));
    for (Write write : writes) {
      String version =
          trouble.isVersioned(write)
              ? ",\"version_type\":\"external\",\"version\":" + (write.revision() + 1)
              : "";
      String header =
          "{\""
              + action(write)
              + "\":{\"_id\":\""
              + Advert.id(write.number())
              + "\""
              + version
              + "}}\n";
      out.writeBytes(header.getBytes(US_ASCII));
      if (write.kind() != Write.Kind.DELETE) {
        out.writeBytes(corpus.job(write.number(), write.revision()).json(trouble.ending(write)));
        out.write('\n');
      }
    }
    return out.toByteArray();
  }
}
