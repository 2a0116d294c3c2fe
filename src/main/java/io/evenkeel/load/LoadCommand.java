package io.evenkeel.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.client.ClientOptions;
import io.evenkeel.client.ClusterClient;
import io.evenkeel.client.CommandException;
import io.evenkeel.client.Json;
import io.evenkeel.client.Request;
import io.evenkeel.client.Response;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Loads a file. */
@Command(
    name = "load",
    description = {
      "Load JSON Lines, a JSON array, CSV or an export, gzipped or not.",
      "Creates the index if needed, with a mapping inferred from the whole file. "
          + "A row that cannot be loaded is reported by line, and makes the exit code 1."
    })
public final class LoadCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "The listings.")
  private Path path = Path.of("");

  @Option(names = "--index", required = true, description = "The index to load into.")
  private String index = "";

  @Option(
      names = "--id-field",
      paramLabel = "FIELD",
      description = "The field with each listing's id. Of rows with the same id, the last wins.")
  private @Nullable String idField;

  @Mixin private ClientOptions cluster = new ClientOptions();

  @Option(names = "--type", paramLabel = "FIELD=TYPE", description = "Override an inferred type.")
  private Map<String, String> types = new LinkedHashMap<>();

  @Option(
      names = "--definition",
      paramLabel = "FILE",
      description = "Settings and mappings for a new index, as the body of PUT /INDEX.")
  private @Nullable Path definitionFile;

  @Option(names = "--dry-run", description = "Show the mapping and unreadable rows; send nothing.")
  private boolean dryRun;

  @Option(names = "--format", paramLabel = "jsonl|json|csv", description = "Default: detected.")
  private ListingFile.@Nullable Format format;

  @Option(names = "--separator", paramLabel = "CHAR", description = "Default: one of , ; | or tab.")
  private @Nullable Character separator;

  @Option(names = "--skip-lines", paramLabel = "N", description = "Lines above the headings.")
  private int skipLines;

  @Option(names = "--encoding", description = "Default: UTF-8.")
  private Charset encoding = UTF_8;

  @Option(names = "--date-order", paramLabel = "dmy|mdy", description = "How to read 01/02/2024.")
  private @Nullable DateOrder dateOrder;

  @Option(names = "--decimal-mark", paramLabel = "point|comma", description = "How to read 1,234.")
  private @Nullable DecimalMark decimalMark;

  @Option(names = "--parallel", paramLabel = "N", description = "Requests in flight. Default: 6.")
  private int parallel = 6;

  @Override
  public Integer call() throws IOException {
    if (parallel < 1 || parallel > 256) {
      throw new CommandException("--parallel must be from 1 to 256.");
    }
    var file = new ListingFile(path, encoding, format, separator, skipLines);
    var tally = new Tally(System.err);
    if (dryRun) {
      preview(file, tally);
    } else {
      try (ClusterClient client = cluster.connect()) {
        load(file, client, tally);
      }
    }
    if (tally.refused() > 0) {
      throw new CommandException(
          "Rows that were not loaded: %,d; each is named above.".formatted(tally.refused()));
    }
    return 0;
  }

  private void preview(ListingFile file, Tally tally) throws IOException {
    Survey survey = survey(file);
    FieldPlan plan = plan(survey, definition(survey).path("mappings"));
    plan.converter();
    plan.show(System.out);
    file.read(
        "Checking",
        row -> {
          if (row instanceof Row.Unreadable bad) {
            tally.refuse(bad.line(), bad.reason());
          }
        });
  }

  private void load(ListingFile file, ClusterClient client, Tally tally) throws IOException {
    long startNanos = System.nanoTime();
    String base = "/" + Request.escape(index);
    Response existing = client.send(Request.get(base + "/_mapping"));
    boolean isNew = existing.status() == 404;
    if (!isNew && definitionFile != null) {
      throw new CommandException("The index exists, so --definition cannot apply to it.");
    }
    JsonNode found = isNew ? null : existing.orThrow().json().path(index);
    Survey survey = survey(file);
    JsonNode definition = found == null ? definition(survey) : found;
    FieldPlan plan = plan(survey, definition.path("mappings"));
    var lanes = new Lanes(new BulkSender(client, index, tally), parallel);
    String idPath = idField == null ? null : plan.requireInFile("--id-field", idField);
    var loader = new Loader(plan.converter(), idPath, lanes, tally);
    plan.show(System.out);

    ObjectNode additions = Mappings.of(plan.additions());
    if (isNew) {
      JsonNode whole =
          Json.MAPPER
              .readerForUpdating(definition)
              .readValue(Json.object().<JsonNode>set("mappings", additions));
      client.send(Request.put(base, whole)).orThrow();
    } else if (!plan.additions().isEmpty()) {
      client.send(Request.put(base + "/_mapping", additions)).orThrow();
    }
    file.read("Loading ", loader);
    lanes.finish();
    new Retry().send(client, Request.post(base + "/_refresh")).orThrow();
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    System.out.printf(
        "Loaded %,d rows into %s in %.1f s: %s.%n",
        tally.loaded(), index, seconds, tally.describe());
  }

  private static Survey survey(ListingFile file) throws IOException {
    var survey = new Survey();
    file.read("Reading ", survey);
    survey.requireLoadable();
    return survey;
  }

  private FieldPlan plan(Survey survey, JsonNode mappings) {
    return new FieldPlan(survey, mappings, new FieldPlan.Choices(types, dateOrder, decimalMark));
  }

  private JsonNode definition(Survey survey) throws IOException {
    if (definitionFile == null) {
      return Objects.requireNonNullElse(survey.exportedDefinition(), Json.object());
    }
    try {
      return Json.MAPPER.readValue(Files.readAllBytes(definitionFile), ObjectNode.class);
    } catch (JacksonException e) {
      throw new CommandException(definitionFile + " is not a JSON object.", e);
    }
  }
}
