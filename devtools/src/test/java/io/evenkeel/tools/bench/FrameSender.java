package io.evenkeel.tools.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.config.ClusterConfig;
import io.evenkeel.config.NodeConfig;
import io.evenkeel.fanout.Answer;
import io.evenkeel.fanout.FanOut;
import io.evenkeel.fanout.Job;
import io.evenkeel.fanout.Lane;
import io.evenkeel.fanout.Scope;
import io.evenkeel.fanout.Topology;
import io.evenkeel.index.Edition;
import io.evenkeel.launch.SettingsFolder;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.MapFollower;
import io.evenkeel.net.NettyNetwork;
import io.evenkeel.query.SearchParser;
import io.evenkeel.query.SearchRequest;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.Hit;
import io.evenkeel.query.result.Partial;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.replication.client.RemoteDocuments;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.DetourNetwork;
import io.evenkeel.runtime.MemoryBudget;
import io.evenkeel.runtime.ThreadLoop;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.statistics.StatisticsClients;
import io.evenkeel.store.Listing;
import io.evenkeel.tools.corpus.Search;
import io.evenkeel.wire.Hashes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The parts of a router that {@link FrameBenchmark} needs: no HTTP, admission or cache. */
final class FrameSender {
  /** What a server of a large cluster is asked for, when the page is the first. */
  private static final int HITS = 3;

  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  record Shown(Hit hit, Listing listing) {}

  /**
   * An answer, and those of its hits that were read.
   *
   * @param raced whether a write reached a hit between the search and the read
   * @param problem what is plainly wrong with it, or null
   */
  record Found(
      SearchRequest request, Partial partial, List<Shown> shown, boolean raced, String problem) {
    /** As much of a response as the oracle reads. */
    JsonNode json() {
      var bytes = new ByteArrayOutputStream();
      try (JsonGenerator json = StrictJson.MAPPER.createGenerator(bytes)) {
        json.writeStartObject();
        json.writeObjectFieldStart("hits");
        json.writePOJOField("total", Map.of("value", partial.total(), "relation", "eq"));
        json.writeArrayFieldStart("hits");
        for (Shown each : shown) {
          json.writeStartObject();
          json.writeStringField("_id", each.hit.id());
          json.writeNumberField("_score", each.hit.score());
          json.writeFieldName("_source");
          json.writeRawValue(new String(each.listing.source(), UTF_8));
          json.writeEndObject();
        }
        json.writeEndArray();
        json.writeEndObject();
        request.writeAggregations(partial, false, (_, _) -> {}, json);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return StrictJson.object(bytes.toByteArray(), "answer");
    }
  }

  private final MapFollower maps;
  private final FanOut fanOut;
  private final RemoteDocuments documents;
  private final IndexInfo index;
  private final SearchParser parser;
  private final int server;
  private final Scope scope;

  FrameSender(SettingsFolder settings, int port, String serverName) throws IOException {
    System.setProperty("evenkeel.listingCacheBytes", "0");
    ClusterConfig cluster = settings.cluster();
    var address = new Address("127.0.0.1", port);
    var node =
        new NodeConfig(
            "frames", settings.dir(), address, address.host(), "", "", settings.nodeTls());
    NettyNetwork network = NettyNetwork.open(cluster, node);
    var loop = new ThreadLoop("frames");
    var calls = new Calls(network, loop);
    maps = MapFollower.start(cluster, List.of(), loop, network);
    ClusterMap map = maps.atLeast(1).join();
    index = map.indexes().getFirst();
    server =
        map.servers().stream()
            .filter(each -> each.name().equals(serverName))
            .findFirst()
            .orElseThrow()
            .id();
    scope = Scope.of(Set.of(server));
    fanOut = new FanOut(loop, calls, maps, Lane.CHEAP, Topology.DIRECT);
    documents =
        new RemoteDocuments(
            RemoteDocuments.Loops.of(loop),
            new DetourNetwork(network),
            calls,
            maps,
            MemoryBudget.ofHeap());
    var statistics = new StatisticsClients(loop, calls, maps, Set::of, Runnable::run);
    parser =
        new SearchParser(
            index.name(),
            Schema.parse(index.definition()),
            statistics.of(Edition.searched(index)).first().join(),
            0);
  }

  /** Asks the measured server, and reads up to that many of the hits that it is the leader of. */
  CompletableFuture<Found> askOne(Search search, int reads) {
    SearchRequest request = parse(search);
    Plan plan = request.plan();
    int hits = plan.topN() == 0 ? 0 : HITS + search.from() / 5;
    return ask(plan.withTopN(hits), scope)
        .thenCompose(
            answer -> {
              List<Hit> all = answer.partial().hits();
              List<Hit> led =
                  reads == 0 ? List.of() : all.stream().filter(this::isLed).limit(reads).toList();
              boolean full =
                  !plan.after().isEmpty() || all.size() == Math.min(hits, answer.partial().total());
              return read(request, answer, led, full);
            });
  }

  /** Asks every server for the whole page, and reads it. */
  CompletableFuture<Found> askAll(Search search) {
    SearchRequest request = parse(search);
    return ask(request.plan(), Scope.ALL)
        .thenCompose(
            answer ->
                read(
                    request,
                    answer,
                    answer.partial().hits().stream().skip(search.from()).toList(),
                    true));
  }

  private SearchRequest parse(Search search) {
    return parser.search(search.json().getBytes(UTF_8), Map.of());
  }

  private CompletableFuture<Answer> ask(Plan plan, Scope of) {
    return fanOut.search(
        Job.inFull(plan), index.id(), maps.current(), of, System.nanoTime() + TIMEOUT.toNanos());
  }

  private boolean isLed(Hit hit) {
    return maps.current().groupOf(Hashes.of(hit.id())).leader() == server;
  }

  private CompletableFuture<Found> read(
      SearchRequest request, Answer answer, List<Hit> hits, boolean full) {
    return documents
        .read(index.id(), hits.stream().map(Hit::id).toList(), request.source(), TIMEOUT, null)
        .thenApply(
            reads -> {
              List<Shown> shown = new ArrayList<>();
              for (int i = 0; i < hits.size(); i++) {
                if (reads.get(i) instanceof ReadResult.Found(Listing listing)
                    && listing.seqNo() == hits.get(i).seqNo()) {
                  shown.add(new Shown(hits.get(i), listing));
                }
              }
              String problem =
                  !answer.coverage().missing().isEmpty() || reads.contains(ReadResult.UNCONFIRMED)
                      ? "a server did not answer"
                      : full ? null : "too few hits for the total";
              return new Found(
                  request, answer.partial(), shown, shown.size() < hits.size(), problem);
            });
  }
}
