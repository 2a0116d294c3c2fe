package io.evenkeel.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.runtime.Wait;
import io.evenkeel.tools.client.ClientJson;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.load.Progress;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.stream.Collectors;
import me.tongfei.progressbar.ProgressBar;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "restore",
    description =
        "Restore indexes, templates and search pipelines that the cluster does not have, and pin their words. It goes on if this command is stopped.")
final class RestoreCommand extends SnapshotCommand.InRepository {
  @Parameters(paramLabel = "NAME", description = "The snapshot.")
  private String name = "";

  @Option(
      names = "--index",
      split = ",",
      description = "Names, with commas. Default: all, and the templates.")
  private List<String> indexes = List.of();

  @Option(names = "--as", paramLabel = "NAME", description = "A new name for the one index.")
  private @Nullable String newName;

  @Option(
      names = "--until",
      paramLabel = "TIME",
      description = "Add the logged writes up to a time such as 2027-01-31T09:30:00Z, or 'latest'.")
  private @Nullable String until;

  @Option(
      names = "--given-up",
      description =
          "Let --until reach writes that the cluster's disks lack, as after a return to old disks. If a copy of the cluster used the repository, they may be that one's.")
  private boolean givenUp;

  @Override
  void run(ClusterClient client, String repository) {
    String path = repository + "/" + Request.escape(name);
    List<String> sources =
        indexes.isEmpty()
            ? client
                .send(Request.get(path))
                .orThrow()
                .json()
                .at("/snapshots/0/indices")
                .valueStream()
                .map(JsonNode::asText)
                .toList()
            : indexes;
    if (sources.isEmpty()) {
      throw new CommandException(
          "Snapshot " + name + " has no index, or is damaged; see 'evenkeel snapshot list'.");
    }
    ObjectNode body =
        ClientJson.object()
            .put("indices", String.join(",", sources))
            .put("include_global_state", true)
            .put("until", until);
    if (givenUp) {
      body.put("include_given_up", true);
    }
    if (newName != null) {
      if (sources.size() > 1) {
        throw new CommandException(
            "--as renames one index; choose one of " + sources + " with --index.");
      }
      body.put("rename_pattern", ".+").put("rename_replacement", Matcher.quoteReplacement(newName));
    }
    long startNanos = System.nanoTime();
    JsonNode accepted = begin(client, path + "/_restore", body);
    accepted
        .path("left_out")
        .forEachEntry(
            (what, why) -> System.out.printf("%s was not restored: %s.%n", what, why.asText()));
    String targets =
        accepted
            .path("indices")
            .propertyStream()
            .map(Map.Entry::getKey)
            .collect(Collectors.joining(","));
    follow(client, path, accepted);
    requireOpen(client, accepted);
    System.out.printf(
        Locale.ROOT, "Restored %s in %.1f s.%n", targets, (System.nanoTime() - startNanos) / 1e9);
    if (accepted.has("until")) {
      System.out.printf("That has the writes until %s.%n", accepted.get("until").asText());
    } else if ("latest".equals(until)) {
      System.out.println("The log added nothing. It lacks any writes that are yet to be shipped.");
    }
    for (JsonNode period : accepted.path("given_up")) {
      System.out.printf(
          "The log began a new branch, as after a return to old disks. The cluster's writes from %s until %s may be only on the old one.%n",
          period.path("from").asText("the snapshot"), period.path("until").asText());
    }
    JsonNode given = get(client, "/" + Request.escape(targets) + "/_alias");
    accepted
        .path("indices")
        .forEachEntry(
            (index, wanted) ->
                wanted
                    .path("aliases")
                    .valueStream()
                    .map(JsonNode::asText)
                    .filter(alias -> !given.path(index).path("aliases").has(alias))
                    .forEach(
                        alias ->
                            System.out.printf(
                                "The alias %s is in use, and stays where it is.%n", alias)));
  }

  /** A router of the last release restores no template or pipeline, and lacks their options. */
  private JsonNode begin(ClusterClient client, String path, ObjectNode body) {
    ObjectNode sparing =
        body.deepCopy()
            .put("overwrite", false)
            .put("include_templates", indexes.isEmpty() && newName == null);
    var reply = client.send(Request.post(path, sparing).withTimeout(LONG));
    if (reply.status() == 400
        && reply.json().at("/error/reason").asText().contains("[overwrite]")) {
      reply = client.send(Request.post(path, body).withTimeout(LONG));
    }
    return reply.orThrow().json();
  }

  /**
   * An index may be deleted during its restore, and the next write then creates another of that
   * name.
   */
  private void requireOpen(ClusterClient client, JsonNode accepted) {
    JsonNode open = get(client, "/_settings");
    accepted
        .path("indices")
        .forEachEntry(
            (index, created) -> {
              if (!open.has(index)
                  || differ(created.path("uuid"), open.get(index).at("/settings/index/uuid"))) {
                throw failure("index [" + index + "] was deleted meanwhile");
              }
            });
  }

  /** The recovery of some index that this restore has yet to open. */
  private static Optional<JsonNode> unfinished(ClusterClient client, JsonNode accepted) {
    return get(client, "/_recovery?active_only")
        .propertyStream()
        .filter(index -> accepted.path("indices").has(index.getKey()))
        .map(index -> index.getValue().at("/shards/0"))
        .filter(shard -> !differ(accepted.path("restore_uuid"), shard.at("/source/restoreUUID")))
        .findFirst();
  }

  /** A router of the last release gives no uuids. */
  private static boolean differ(JsonNode uuid, JsonNode other) {
    return uuid.isTextual() && other.isTextual() && !uuid.equals(other);
  }

  private CommandException failure(String why) {
    return new CommandException("Snapshot " + name + " cannot be restored: " + why);
  }

  private void follow(ClusterClient client, String path, JsonNode accepted) {
    var told = new HashSet<String>();
    try (ProgressBar bar = Progress.bar("Restoring", 1).build()) {
      for (JsonNode shard; (shard = unfinished(client, accepted).orElse(null)) != null; ) {
        if (shard.path("stage").asText().equals("FAILED")) {
          String uuid = accepted.path("restore_uuid").asText();
          boolean deleted =
              !uuid.isEmpty() && client.send(Request.delete(path + "/_restore/" + uuid)).ok();
          throw failure(
              shard.path("reason").asText()
                  + (deleted ? "" : ". Delete the unfinished indexes, which health names."));
        }
        tell(shard.path("reason"), told);
        if (shard.at("/listings/total").asLong() > 0) {
          bar.maxHint(shard.at("/listings/total").asLong())
              .stepTo(shard.at("/listings/recovered").asLong());
        }
        Wait.sleep(POLL);
      }
      bar.stepTo(bar.getMax());
    }
  }
}
