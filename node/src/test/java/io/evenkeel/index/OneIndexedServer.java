package io.evenkeel.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.Hit;
import io.evenkeel.store.Listing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A server with an empty index, and the means to write to it and check it. */
abstract class OneIndexedServer {
  static final Plan ALL = Plan.of(Node.ALL, 10_000);

  /** Enough listings for each shelf to write a base. */
  static final int FOLDED = 3_000;

  @TempDir Path folder;
  IndexedServer server;

  @BeforeEach
  void create() {
    server = new IndexedServer(folder, Sample.MAPPINGS);
  }

  @AfterEach
  void stop() {
    server.close();
  }

  void assertAgreesWithStore() {
    server.refresh();
    assertThat(server.search(everything(), ALL).hits())
        .extracting(hit -> List.of(hit.id(), hit.seqNo(), hit.server()))
        .containsExactlyInAnyOrderElementsOf(
            server.live().stream()
                .map(each -> List.of(each.id(), each.seqNo(), each.owner().server()))
                .toList());
  }

  /** Of the listings "id0" to "id59", the index comes to lack, keep or lag behind a third each. */
  void makeTheIndexWrong() {
    for (int i = 0; i < 20; i++) {
      server.write("id" + i, null, 0);
    }
    server.refresh();
    for (int i = 0; i < 60; i++) {
      Listing old = server.listing("id" + i);
      byte[] source = i < 40 ? source("cook") : null;
      long seqNo = old.seqNo() + 1;
      server.plant(
          new Listing(
              old.indexId(), old.hash(), old.id(), source, 2, false, seqNo, 1, 1, old.owner()));
    }
  }

  static List<Share> everything() {
    return IndexedServer.sharesOf(IndexedServer.SERVERS);
  }

  List<String> ids(List<Share> shares, String word) {
    Plan plan = Plan.of(new Node.Term("title", word, 1, 1), 10_000);
    return server.search(shares, plan).hits().stream().map(Hit::id).toList();
  }

  void writeMany(int count, String title) {
    for (int i = 0; i < count; i++) {
      write("id" + i, title, i % 3);
    }
  }

  void write(String id, String title, int owner) {
    server.write(id, source(title), owner);
  }

  static byte[] source(String title) {
    return ("{\"title\":\"" + title + "\"}").getBytes(UTF_8);
  }

  Stream<Path> files() throws IOException {
    try (Stream<Path> all = Files.walk(folder)) {
      return all.filter(Files::isRegularFile).toList().stream();
    }
  }
}
