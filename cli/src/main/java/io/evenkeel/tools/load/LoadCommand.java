package io.evenkeel.tools.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.tools.client.ClientJson;
import io.evenkeel.tools.client.ClientOptions;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.load.FeedRecord.IdUse;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Loads a file. */
@Command(
    name = "load",
    description = {
      "Load JSON, JSON Lines, CSV, an XML or RSS feed, .xlsx or an export, gzipped or not.",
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
      description =
          "The field with each listing's id. Of rows with the same id, the last wins. "
              + "Default: as in earlier loads, or else one with a name such as id or job_id.")
  private @Nullable String idField;

  @Option(
      names = "--content-ids",
      description = "Make ids from the rows' content, not a field, and keep all other listings.")
  private boolean contentIds;

  @Option(
      names = "--same-feed",
      description =
          "The file is a later copy of one that was loaded, so an edited row replaces the listing "
              + "with its id. Rows with the same id are all kept.")
  private boolean sameFeed;

  @Option(
      names = "--append",
      description = "Add new rows without ids, though they may be edits of listings in the index.")
  private boolean append;

  @Option(
      names = "--external-versions",
      description =
          "Take each hit's _version as an external one, so that it undoes no later write.")
  private boolean externalVersions;

  @Mixin private ClientOptions cluster = new ClientOptions();

  @Option(names = "--type", paramLabel = "FIELD=TYPE", description = "Override an inferred type.")
  private Map<String, String> types = new LinkedHashMap<>();

  @Option(
      names = "--definition",
      paramLabel = "FILE",
      description = "The settings and mappings of the index, as the body of PUT /INDEX.")
  private @Nullable Path definitionFile;

  @Option(
      names = "--keep-definition",
      description = "Load an export into an index whose settings or mappings differ from its own.")
  private boolean keepDefinition;

  @Option(names = "--dry-run", description = "Show the mapping and unreadable rows; send nothing.")
  private boolean dryRun;

  @Option(
      names = "--format",
      paramLabel = "jsonl|json|csv|xml|xlsx",
      description = "Default: detected.")
  private ListingFile.@Nullable Format format;

  @Option(names = "--separator", paramLabel = "CHAR", description = "Default: one of , ; | or tab.")
  private @Nullable Character separator;

  @Option(names = "--skip-lines", paramLabel = "N", description = "Lines above the headings.")
  private int skipLines;

  @Option(
      names = "--columns",
      split = ",",
      paramLabel = "NAME",
      description = "The names for a table that has no headings.")
  private List<String> columns = new ArrayList<>();

  @Option(names = "--headings", description = "The first row is the headings, however it looks.")
  private boolean headings;

  @Option(
      names = "--rows",
      paramLabel = "FIELD",
      description =
          "A JSON field that holds listings, such as data.jobs or data.*, or . for none. "
              + "In XML, a listing's element or table. It may be repeated. "
              + "Default: as in earlier loads, or else detected.")
  private List<String> rows = new ArrayList<>();

  @Option(names = "--sheet", paramLabel = "NAME", description = "Default: a workbook's only one.")
  private @Nullable String sheet;

  @Option(
      names = "--hidden-rows",
      negatable = true,
      description = "Whether to load the rows that a sheet hides or filters out.")
  private @Nullable Boolean hiddenRows;

  @Option(names = "--no-notices", description = "Every object or row is a listing, however odd.")
  private boolean noNotices;

  @Option(
      names = "--quotes",
      negatable = true,
      description = "Whether quotes enclose a table's cells, or are plain text.")
  private @Nullable Boolean quotes;

  @Option(
      names = "--escapes",
      negatable = true,
      description = "Whether a table's backslashes are escapes, as in a database's dump.")
  private @Nullable Boolean escapes;

  @Option(names = "--encoding", description = "Default: UTF-8, or the one that XML declares.")
  private @Nullable Charset encoding;

  @Option(names = "--date-order", paramLabel = "dmy|mdy", description = "How to read 01/02/2024.")
  private @Nullable DateOrder dateOrder;

  @Option(names = "--decimal-mark", paramLabel = "point|comma", description = "How to read 1,234.")
  private @Nullable DecimalMark decimalMark;

  @Option(names = "--parallel", paramLabel = "N", description = "Requests in flight. Default: 6.")
  private int parallel = 6;

  /** How the index's feeds were read before, and how this file is. */
  private FeedRecord record = FeedRecord.empty();

  /** The field that gives the ids, or nothing. */
  private String idPath = "";

  /** Whether the user named that field, now or at the feed's first load. */
  private boolean idNamed;

  private Map<String, String> respelledIds = Map.of();

  @Override
  public Integer call() throws IOException {
    if (parallel < 1 || parallel > 256) {
      throw new CommandException("--parallel must be from 1 to 256.");
    }
    long waysToIds =
        Stream.of(contentIds, sameFeed, idField != null).filter(given -> given).count();
    if (waysToIds > 1 || (headings && !columns.isEmpty())) {
      throw new CommandException(
          "Give only one of --id-field, --same-feed and --content-ids, and of --columns and --headings.");
    }
    if (rows.size() > 1 && rows.contains(Envelope.NONE)) {
      throw new CommandException("--rows . cannot be given with another --rows.");
    }
    var tally = new RowTally(System.err);
    if (dryRun) {
      preview(tally);
    } else {
      try (ClusterClient client = cluster.connect()) {
        load(client, tally);
      }
    }
    if (tally.refused() > 0) {
      throw new CommandException(
          "Rows that were not loaded: %,d; each is named above.".formatted(tally.refused()));
    }
    return 0;
  }

  /** The index is null if it has no listings. */
  private ListingFile file(JsonNode definition, @Nullable TargetIndex index) {
    Map<String, JsonNode> mapped = Mappings.fieldsOf(definition.path("mappings"));
    return new ListingFile(
        path,
        encoding,
        new Shape(
            format,
            separator,
            skipLines,
            columns,
            headings,
            quotes,
            escapes,
            rows,
            sheet,
            noNotices,
            hiddenRows,
            mapped),
        record,
        () -> {
          var known = new HashMap<>(mapped);
          if (index != null && definition.findValuesAsText("dynamic").contains("false")) {
            index.storedFields().forEach(known::putIfAbsent);
          }
          var asked = new HashMap<>(types);
          if (idField != null) {
            asked.putIfAbsent(idField, "");
          }
          return new XmlFields(known, asked, index != null);
        });
  }

  private void preview(RowTally tally) throws IOException {
    ListingFile file = file(givenDefinition(), null);
    FileSurvey survey = survey(file);
    FieldPlan plan = plan(survey, definition(survey).path("mappings"), FieldPlan.Templates.UNKNOWN);
    chooseIds(survey, plan, null);
    Loaders loaders = loaders(survey, plan, plan.idTypes(Map.of()));
    show(survey, plan);
    pass("Checking", file, survey, loaders.to(_ -> {}, tally));
  }

  private void load(ClusterClient client, RowTally tally) throws IOException {
    long startNanos = System.nanoTime();
    var target = new TargetIndex(client, index);
    Definitions.Found there = target.find();
    Definitions.Found filled = there;
    JsonNode found = there == null ? null : there.definition();
    TargetIndex existing = found == null ? null : target;
    JsonNode defined = found == null ? target.resolve(givenDefinition()) : found;
    record = new FeedRecord(defined);
    ListingFile file = file(defined, existing);
    FileSurvey survey = survey(file);
    ObjectNode wanted = definition(survey);
    ExportFormat.Index exported = survey.exported();
    boolean restored = definitionFile == null && exported != null;
    if (found != null) {
      requireSame(target, survey, wanted, found);
    } else if (exported != null) {
      defined = wanted;
    }
    if (survey.hasHits()) {
      record = new FeedRecord(defined); // They are another index's listings, and no feed.
    }
    FieldPlan plan = plan(survey, defined.path("mappings"), target::templated);
    chooseIds(survey, plan, existing);
    Map<String, String> idTypes = plan.idTypes(record.idTypes());
    Loaders loaders = loaders(survey, plan, idTypes);
    show(survey, plan);
    var allowed = new Comparison.Allowed(sameFeed, append || contentIds);
    if (found != null && survey.isRespelled(idPath)) {
      respelledIds = RespelledIds.find(file, idPath, target, plan.converter(), allowed);
    }
    var comparison = new Comparison(target, allowed, ids().guessedField());
    if (found != null && needsComparison(survey)) {
      var reads = new Lanes(comparison::compare, 1);
      var unheard = new RowTally(new PrintStream(OutputStream.nullOutputStream(), false, UTF_8));
      pass("Matching", file, survey, loaders.to(reads::add, unheard));
      reads.finish();
      idNamed = lastRowWins(survey, comparison.namesakes());
      if (!idNamed) {
        comparison.finish();
      }
    }
    ObjectNode additions = plan.addedMappings();
    if (filled == null) {
      JsonRows.EXACT
          .withValueToUpdate(wanted)
          .readValue(ClientJson.object().<JsonNode>set("mappings", additions));
      filled = target.create(wanted, restored);
      if (filled == null) {
        System.out.println("The index was created meanwhile, so the file is read again.");
        load(client, tally);
        return;
      }
    } else if (!plan.additions().isEmpty()) {
      client.send(Request.put(target.path() + "/_mapping", additions)).orThrow();
    }
    var lanes = new Lanes(new BulkSender(target, purpose(survey), tally)::send, parallel);
    if (exported == null) {
      record.save(target);
      Loader loader =
          loaders.to(item -> comparison.place(item, tally).ifPresent(lanes::add), tally);
      pass("Loading ", file, survey, loader);
      record.addIdTypes(loader.hashedFields() ? idTypes : Map.of());
    } else {
      record.addAll(new FeedRecord(exported.definition()));
      try (var mixer = new Mixer(path, survey.rows())) {
        pass("Mixing  ", file, survey, loaders.to(mixer::add, tally));
        mixer.drainTo(lanes::add);
      }
    }
    lanes.finish();
    target.refresh();
    target.requireStill(filled);
    record.save(target);
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    System.out.printf(
        "Loaded %,d rows into %s in %.1f s: %s.%n",
        tally.loaded(), index, seconds, tally.describe());
    if (exported != null && !wanted.has("aliases") && (there == null || !keepDefinition)) {
      if (tally.refused() == 0) {
        restoreAliases(client, there == null ? index : there.name(), exported);
      } else if (exported.definition().has("aliases")) {
        System.out.println("No alias was added, since the index lacks some of the export.");
      }
    }
  }

  private static void restoreAliases(
      ClusterClient client, String index, ExportFormat.Index exported) {
    List<String> withheld = ExportedAliases.restore(client, index, exported);
    if (!withheld.isEmpty()) {
      throw new CommandException(
          "The listings are loaded, but the alias %s stands for other indexes than at the export, which may lack them; mend it with POST /_aliases."
              .formatted(withheld.stream().map(Quote::of).collect(Collectors.joining(" and "))));
    }
  }

  private static FileSurvey survey(ListingFile file) throws IOException {
    var survey = new FileSurvey();
    file.readAhead("Reading ", survey);
    survey.requireLoadable();
    survey.notes().forEach(System.out::println);
    return survey;
  }

  private static void pass(String task, ListingFile file, FileSurvey survey, Loader loader)
      throws IOException {
    file.readAhead(task, loader);
    if (loader.rows() != survey.rows()) {
      throw new CommandException(file.path() + " changed while it was being read; load it again.");
    }
  }

  /** A load into another mapping would succeed, and searches would then miss listings. */
  private void requireSame(TargetIndex target, FileSurvey survey, JsonNode wanted, JsonNode found) {
    if (keepDefinition || (definitionFile == null && survey.exported() == null)) {
      return;
    }
    Optional<String> difference = Definitions.difference(wanted, found);
    if (difference.isPresent() && definitionFile != null) {
      difference = differenceOnceResolved(target, wanted, found, difference.get());
    }
    if (difference.isPresent()) {
      throw new CommandException(
          "Nothing was loaded, since the index is not defined as %s is: %s; delete the index first, or pass --keep-definition."
              .formatted(definitionFile == null ? "the export" : definitionFile, difference.get()));
    }
  }

  /** The index has the words of a list where the file has its name, and its templates' parts. */
  private static Optional<String> differenceOnceResolved(
      TargetIndex target, JsonNode wanted, JsonNode found, String asWritten) {
    try {
      return Definitions.difference(target.resolve(wanted), found);
    } catch (CommandException refused) {
      return Optional.of(
          "%s, unless its word lists or templates explain that, which the cluster would not say (%s)"
              .formatted(asWritten, refused.getMessage()));
    }
  }

  private BulkSender.Purpose purpose(FileSurvey survey) {
    if (survey.exported() == null) {
      return BulkSender.Purpose.FEED;
    }
    return keepDefinition || definitionFile != null
        ? BulkSender.Purpose.CONVERT
        : BulkSender.Purpose.RESTORE;
  }

  private boolean needsComparison(FileSurvey survey) {
    boolean foreignHits = survey.namesOrigins() && !sameFeed;
    return idField == null
        && survey.exported() == null
        && (contentIds || survey.lacksIds() || foreignHits);
  }

  /** Each pass needs a loader of its own. */
  private interface Loaders {
    Loader to(Consumer<BulkItem> sink, RowTally tally);
  }

  private Loaders loaders(FileSurvey survey, FieldPlan plan, Map<String, String> idTypes) {
    Converter converter = plan.converter();
    Converter idConverter = plan.idConverter(idTypes);
    Loader.Versions ofHits = externalVersions ? Loader.Versions.EXTERNAL : Loader.Versions.MARKED;
    Loader.Versions versions = survey.exported() == null ? ofHits : Loader.Versions.EXPORTED;
    boolean checksOrigins = (idField == null || idField.equals(Ids.OWN)) && survey.mixesOrigins();
    return (sink, tally) ->
        new Loader(
            converter,
            idConverter,
            ids(),
            checksOrigins ? new Origins() : null,
            versions,
            sink,
            tally);
  }

  private void chooseIds(FileSurvey survey, FieldPlan plan, @Nullable TargetIndex index) {
    Set<String> fields = survey.fields().keySet();
    idNamed = idField != null;
    if (contentIds && survey.exported() != null) {
      throw new CommandException("An export keeps its ids, so --content-ids cannot apply to it.");
    } else if (Ids.OWN.equals(idField) && survey.bringsIds()) {
      return;
    } else if (idField != null) {
      idPath = survey.requireField("--id-field", idField);
    }
    if (!survey.lacksIds() && (survey.hasHits() || survey.exported() != null)) {
      return;
    } else if (idField == null && !contentIds) {
      var choice = new IdChoice(survey, record, plan, sameFeed, append);
      if (survey.lacksIds()) {
        idPath = choice.field(index);
      } else if (index != null) {
        choice.requireNotUnderOtherIds(index);
      }
      return;
    }
    // Listings that no record accounts for may be of a feed whose ids repeat.
    if (idNamed
        && index != null
        && record.idUses(fields, idPath).isEmpty()
        && index.hasIdsFrom(idPath, "")) {
      record.addIdField(fields, idPath, IdUse.GUESSED);
    }
    record.addIdField(fields, idPath, idNamed ? IdUse.NAMED : IdUse.GUESSED);
  }

  /** Whether a file that repeats an id is of a feed that was first loaded with --id-field. */
  private boolean lastRowWins(FileSurvey survey, Namesakes namesakes) {
    Set<IdUse> uses = record.idUses(survey.fields().keySet(), idPath);
    if (!sameFeed
        || append
        || !uses.contains(IdUse.NAMED)
        || !namesakes.areInFile()
        || namesakes.areInIndex()) {
      return false;
    } else if (uses.contains(IdUse.GUESSED)) {
      throw new CommandException(
          "Some rows share their %s, and of the feeds like this one only some had --id-field; pass --id-field %s for the last such row to win, or add --append to keep all."
              .formatted(Quote.of(idPath), idPath));
    }
    System.out.println("Of rows with one id the last wins, since the feed had --id-field.");
    return true;
  }

  private Ids ids() {
    if (!idNamed) {
      return contentIds ? Ids.ofContent() : Ids.guessed(idPath).keeping(respelledIds);
    }
    return idPath.isEmpty() ? Ids.own() : Ids.from(idPath).keeping(respelledIds);
  }

  private void show(FileSurvey survey, FieldPlan plan) {
    if (idField == null && !contentIds && survey.lacksIds()) {
      System.out.printf(
          "Ids come from %s (change it with --id-field or --content-ids).%n",
          IdChoice.describe(idPath));
    }
    plan.show(System.out);
  }

  private FieldPlan plan(FileSurvey survey, JsonNode mappings, FieldPlan.Templates templates) {
    return new FieldPlan(
        survey, mappings, new FieldPlan.Choices(types, dateOrder, decimalMark), templates);
  }

  /** A copy of the one that was given, or else of the export's without its aliases. */
  private ObjectNode definition(FileSurvey survey) throws IOException {
    ExportFormat.Index exported = definitionFile == null ? survey.exported() : null;
    return exported != null && exported.definition() instanceof ObjectNode definition
        ? definition.deepCopy().without("aliases")
        : givenDefinition();
  }

  private ObjectNode givenDefinition() throws IOException {
    if (definitionFile == null) {
      return ClientJson.object();
    }
    try {
      return JsonRows.object(Files.readAllBytes(definitionFile));
    } catch (JacksonException e) {
      throw new CommandException(definitionFile + " is not one JSON object.", e);
    }
  }
}
