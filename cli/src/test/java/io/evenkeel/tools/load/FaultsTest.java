package io.evenkeel.tools.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.testing.StubServer;
import io.evenkeel.testing.StubServer.Reply;
import io.evenkeel.testing.Syncs;
import io.evenkeel.tools.client.ClientJson;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The two commands against answers that only a cluster in trouble gives. */
class FaultsTest {
  private static final String WELDER = "{'found':true,'_source':{'id':'1','title':'Welder'}}";

  private final List<String> asked = new CopyOnWriteArrayList<>();

  @TempDir Path folder;

  @Test
  void aListingThatCannotBeReadIsNotTakenForAbsent() {
    assertThatThrownBy(
            () ->
                load(
                    (path, body) ->
                        switch (path) {
                          case "/jobs/_mget" ->
                              docs(
                                  body,
                                  times(path) % 2 == 1 ? "{'error':{'reason':'down'}}" : WELDER);
                          case "/jobs/_bulk" -> json("{'items':[{'index':{'status':200}}]}");
                          default -> json("{}");
                        }))
        .hasMessageContaining("other listings");

    assertThat(asked).doesNotContain("/jobs/_bulk");
  }

  @Test
  void aListingThatArrivesAfterTheCheckIsNotReplaced() {
    assertThatThrownBy(
            () ->
                load(
                    (path, body) ->
                        switch (path) {
                          case "/jobs/_mget" ->
                              docs(body, times("/jobs/_bulk") == 0 ? "{'found':false}" : WELDER);
                          case "/jobs/_bulk" ->
                              body.contains("create")
                                  ? json("{'items':[{'create':{'status':409}}]}")
                                  : json("{'items':[{'index':{'status':200}}]}");
                          default -> json("{}");
                        }))
        .hasMessageContaining("not loaded: 1;");
  }

  @Test
  void aLoadWaitsForTheServersThatItsRefreshLacked() throws Exception {
    String lacking = "{'_shards':{'failed':1,'failures':[{'node':'server-1'}]}}";

    load(
        (path, body) ->
            switch (path) {
              case "/jobs/_mget" -> docs(body, "{'found':false}");
              case "/jobs/_bulk" -> json("{'items':[{'index':{'status':201}}]}");
              default -> json(times("/jobs/_refresh") == 1 ? lacking : "{}");
            });

    assertThat(times("/jobs/_refresh")).isEqualTo(2);
  }

  @Test
  void aWordListIsComparedByItsWords() throws Exception {
    String definition =
        "{'mappings':{},'settings':{'index':{'analysis':{'filter':{'f':{'type':'stop',%s}}}}}}";
    Path given = folder.resolve("definition");
    Files.writeString(given, definition.formatted("'stopwords_path':'a.txt'").replace('\'', '"'));
    Path file = Files.writeString(folder.resolve("feed"), "id,title\n1,Nurse\n");
    var listed = new AtomicReference<>("the");
    try (var server =
        new StubServer(
            (path, body) ->
                switch (path) {
                  case "/jobs" -> {
                    String words =
                        "'stopwords':['" + (body.isEmpty() ? "the" : listed.get()) + "']";
                    yield json("{'jobs':" + definition.formatted(words) + "}");
                  }
                  case "/jobs/_mget" -> docs(body, "{'found':false}");
                  default -> json("{'items':[{'index':{'status':201}}]}");
                })) {
      Object[] arguments = {file, "--url=" + server.url(), "--index=jobs", "--definition=" + given};

      assertThat(InProcess.run(new LoadCommand(), arguments)).isZero();
      listed.set("an");
      assertThatThrownBy(() -> InProcess.run(new LoadCommand(), arguments))
          .hasMessageContaining("analysis settings differ");
    }
  }

  @Test
  void aRestoreMixesItsListingsAndGivesItsAliasesLast() throws Exception {
    String export =
        IntStream.range(0, 3000)
            .mapToObj("{'_id':'%d','_version':1,'_source':{}}\n"::formatted)
            .collect(
                Collectors.joining(
                    "",
                    "{'evenkeel_export':1,'definition':{'mappings':{},'aliases':{'live':{}}}}\n",
                    "{'evenkeel_export_listings':3000}\n"));
    Path file = Files.writeString(folder.resolve("backup"), export.replace('\'', '"'));
    var sent = new CopyOnWriteArrayList<Integer>();
    var created = new AtomicBoolean();
    var sentBeforeAlias = new CopyOnWriteArrayList<Integer>();

    try (var server =
        new StubServer(
            (path, body) -> {
              if (body.contains("live")) {
                sentBeforeAlias.add(sent.size());
              }
              if (path.endsWith("/_mget")) {
                return docs(body, "{'found':false}");
              }
              if (path.equals("/new") && (created.get() || !body.isEmpty())) {
                created.set(true);
                return json("{'new':{'mappings':{}}}");
              }
              if (!path.endsWith("/_bulk")) {
                return Reply.json(body.isEmpty() && !path.endsWith("/_refresh") ? 404 : 200, "{}");
              }
              List<Integer> ids =
                  body.lines()
                      .filter(line -> line.contains("_id"))
                      .map(line -> ClientJson.parse(line.getBytes(UTF_8)).at("/index/_id").asInt())
                      .toList();
              sent.addAll(ids);
              return json(
                  "{'items':" + Collections.nCopies(ids.size(), "{'index':{'status':201}}") + "}");
            })) {
      InProcess.run(
          new LoadCommand(), file, "--url=" + server.url(), "--index=new", "--parallel=1");
    }

    assertThat(sentBeforeAlias).containsExactly(3000);
    assertThat(Set.copyOf(sent)).hasSize(3000);
    assertThat(sent.stream().limit(200).map(id -> id / 300).distinct()).hasSize(10);
  }

  @Test
  void anExportThatOverlapsAnotherLeavesAWholeFile() throws Exception {
    Path backup = folder.resolve("backup");

    export(
        backup,
        () -> {
          try {
            export(backup, () -> {});
          } catch (Exception e) {
            throw new AssertionError(e);
          }
        });

    assertThat(Files.readAllLines(backup)).hasSize(3);
    assertThat(folder.toFile().list()).containsExactly("backup");
  }

  @Test
  void anExportsNameIsOnTheDiskWhenItEnds() throws Exception {
    List<Path> synced = Syncs.during(() -> export(folder.resolve("backup"), () -> {}));

    assertThat(synced).hasSize(2).endsWith(folder);
  }

  @Test
  void anExportReplacesWhatALinkLeadsToAndKeepsItsMode() throws Exception {
    Path backup = Files.writeString(folder.resolve("backup"), "older");
    var mode = PosixFilePermissions.fromString("r--rw----");
    Files.setPosixFilePermissions(backup, mode);
    Path link = Files.createSymbolicLink(folder.resolve("latest"), backup);

    export(link, () -> {});

    assertThat(link).isSymbolicLink();
    assertThat(Files.readAllLines(backup)).hasSize(3);
    assertThat(Files.getPosixFilePermissions(backup)).isEqualTo(mode);
  }

  private Integer export(Path file, Runnable meanwhile) throws Exception {
    try (var server =
        cluster(
            (path, _) -> {
              if (!path.endsWith("/_export")) {
                return json("{}");
              }
              meanwhile.run();
              return json("{'listings':[{'_id':'1','_version':1,'_source':{}}],'next':null}");
            })) {
      return InProcess.run(
          new ExportCommand(), file, "--url=" + server.url(), "--index=jobs", "--overwrite");
    }
  }

  private void load(BiFunction<String, String, Reply> script) throws Exception {
    Path file = Files.writeString(folder.resolve("feed"), "id,title\n1,Nurse\n");
    try (var server = cluster(script)) {
      InProcess.run(new LoadCommand(), file, "--url=" + server.url(), "--index=jobs");
    }
  }

  private StubServer cluster(BiFunction<String, String, Reply> script) throws Exception {
    return new StubServer(
        (path, body) -> {
          asked.add(path);
          return path.equals("/jobs") ? json("{'jobs':{'mappings':{}}}") : script.apply(path, body);
        });
  }

  private long times(String path) {
    return asked.stream().filter(path::equals).count();
  }

  /** The reply to an {@code _mget}, in which only the first id may be there. */
  private static Reply docs(String request, String first) {
    int others = ClientJson.parse(request.getBytes(UTF_8)).get("ids").size() - 1;
    return json("{'docs':[" + first + ",{'found':false}".repeat(others) + "]}");
  }

  private static Reply json(String text) {
    return Reply.json(200, text.replace('\'', '"'));
  }
}
