package io.evenkeel.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.runtime.Wait;
import io.evenkeel.tools.client.ClientJson;
import io.evenkeel.tools.client.ClientOptions;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.client.Terminal;
import io.evenkeel.tools.load.Progress;
import io.evenkeel.tools.load.Retry;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import me.tongfei.progressbar.ProgressBar;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "snapshot",
    description = "Take, list, restore and delete snapshots.",
    subcommands = {
      SnapshotCommand.Register.class,
      SnapshotCommand.Create.class,
      SnapshotCommand.Show.class,
      RestoreCommand.class,
      SnapshotCommand.Delete.class
    })
final class SnapshotCommand {
  /** What the subcommands share. */
  abstract static class InRepository implements Callable<Integer> {
    static final Duration POLL = Duration.ofMillis(300);

    /** For requests that list or delete many files. */
    static final Duration LONG = Duration.ofHours(1);

    @Option(names = "--repository", paramLabel = "NAME", description = "Default: backups.")
    private String repository = "backups";

    @Mixin private ClientOptions cluster = new ClientOptions();

    /** Takes the repository's path in a URL. */
    abstract void run(ClusterClient client, String path);

    @Override
    public final Integer call() {
      try (ClusterClient client = cluster.connect()) {
        run(client, "/_snapshot/" + Request.escape(repository));
      }
      return 0;
    }

    static JsonNode get(ClusterClient client, String path) {
      return new Retry().send(client, Request.get(path)).orThrow().json();
    }

    /** Says what the work waits for, unless it has said so. */
    static void tell(JsonNode reason, Set<String> told) {
      if (reason.isTextual() && told.add(reason.asText().replaceAll("\\[.*?]|\\d+", ""))) {
        System.err.println("Waiting: " + Terminal.plain(reason.asText(), 400));
      }
    }
  }

  @Command(name = "register", description = "Say where snapshots go: a folder or an S3 bucket.")
  static final class Register extends InRepository {
    @Parameters(
        paramLabel = "FOLDER|s3://BUCKET[/PATH]",
        description = "One that snapshots.json allows.")
    private String place = "";

    @Option(
        names = "--client",
        description = "For S3, the entry of snapshots.json. Default: default.")
    private @Nullable String account;

    @Option(names = "--readonly", description = "Only restore from it.")
    private boolean readOnly;

    @Option(
        names = "--log-interval",
        paramLabel = "TIME",
        description = "Also ship all writes there, for restores to a moment: every 10s, say.")
    private @Nullable String logInterval;

    @Override
    void run(ClusterClient client, String path) {
      Matcher s3 = Pattern.compile("s3://([^/]*)/?(.*)").matcher(place);
      ObjectNode body = ClientJson.object().put("type", s3.matches() ? "s3" : "fs");
      ObjectNode settings =
          body.putObject("settings")
              .put("client", account)
              .put("readonly", readOnly)
              .put("log_interval", logInterval);
      if (s3.matches()) {
        settings.put("bucket", s3.group(1)).put("base_path", s3.group(2));
      } else {
        settings.put("location", place);
      }
      client.send(Request.put(path, body).withTimeout(LONG)).orThrow();
      System.out.println("Registered.");
    }
  }

  @Command(name = "create", description = "Take a snapshot. It goes on if this command is stopped.")
  static final class Create extends InRepository {
    @Parameters(paramLabel = "NAME", arity = "0..1", description = "Default: the time in UTC.")
    private String name =
        DateTimeFormatter.ofPattern("yyyy-MM-dd-HHmmss")
            .withZone(ZoneOffset.UTC)
            .format(Instant.now());

    @Option(names = "--index", description = "Names or wildcards, with commas. Default: all.")
    private String indexes = "*";

    @Override
    void run(ClusterClient client, String repository) {
      String path = repository + "/" + Request.escape(name);
      client.send(Request.put(path, Map.of("indices", indexes))).orThrow();
      JsonNode status;
      var told = new HashSet<String>();
      try (ProgressBar bar = Progress.bar("Storing", 1).build()) {
        do {
          Wait.sleep(POLL);
          status = get(client, path + "/_status").at("/snapshots/0");
          if (status.path("state").asText().equals("FAILED")) {
            throw new CommandException(
                "The snapshot is of no use: " + status.path("reason").asText());
          }
          tell(status.path("reason"), told);
          bar.maxHint(status.at("/shards_stats/total").asLong())
              .stepTo(status.at("/shards_stats/done").asLong());
        } while (status.path("state").asText().equals("STARTED"));
      }
      System.out.printf(
          Locale.ROOT,
          "Took snapshot %s in %.1f s. It has %,d bytes, of which %,d are new.%n",
          name,
          status.requiredAt("/stats/time_in_millis").asLong() / 1e3,
          status.at("/stats/total/size_in_bytes").asLong(),
          status.at("/stats/incremental/size_in_bytes").asLong());
      if (status.path("state").asText().equals("PARTIAL")) {
        throw new CommandException(
            "The snapshot can be restored, but " + status.path("reason").asText() + ".");
      }
    }
  }

  @Command(name = "list", description = "List the snapshots, the oldest first.")
  static final class Show extends InRepository {
    @Override
    void run(ClusterClient client, String path) {
      JsonNode all = client.send(Request.get(path + "/_all")).orThrow().json().path("snapshots");
      var table = new TextTable("SNAPSHOT", "STATE", "BEGUN", "INDEXES", "");
      for (JsonNode each : all) {
        String indexes =
            each.path("indices")
                .valueStream()
                .map(JsonNode::asText)
                .collect(Collectors.joining(","));
        table.add(
            each.path("snapshot").asText(),
            each.path("state").asText(),
            each.path("start_time").asText(),
            indexes,
            each.path("reason").asText());
      }
      System.out.print(table);
    }
  }

  @Command(
      name = "delete",
      description = "Delete or stop snapshots, and free the room that no other needs.")
  static final class Delete extends InRepository {
    @Parameters(paramLabel = "NAME", description = "Names or wildcards, with commas.")
    private String names = "";

    @Override
    void run(ClusterClient client, String path) {
      if (names.isEmpty()) {
        throw new CommandException("Give the name of a snapshot.");
      }
      client.send(Request.delete(path + "/" + Request.escape(names)).withTimeout(LONG)).orThrow();
      System.out.println("Deleted.");
    }
  }
}
