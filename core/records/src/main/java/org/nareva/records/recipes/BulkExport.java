package org.nareva.records.recipes;

import static org.nareva.records.recipes.FhirJson.getText;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.nareva.records.GzipInput;
import org.nareva.records.InvalidRecordsException;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The files of a FHIR bulk export. It refuses an export whose error files, manifests or client logs
 * show that it is incomplete.
 */
final class BulkExport {
  interface ResourceHandler {
    /** {@code type} is one of the four that the recipe reads, or Bundle for deletions. */
    void handleResource(String type, JsonNode resource, String source, long line)
        throws IOException;
  }

  private interface ValueHandler {
    void handleValue(JsonNode value, long line) throws IOException;
  }

  private static final JsonMapper MAPPER =
      JsonMapper.builder().disable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS).build();
  private static final List<String> TYPES =
      List.of("Patient", "Encounter", "Condition", "Procedure");
  private static final Pattern RESOURCE_FILE = Pattern.compile(".*\\.(?:ndjson|jsonl)(?:\\.gz)?");

  /** Resources in a form that the recipe does not read, or an unfinished download. */
  private static final Pattern UNREAD_FILE =
      Pattern.compile(
          "(?:.*[^a-z])?(?:patient|encounter|condition|procedure)(?:[^a-z].*)?"
              + "\\.(?:json|json\\.gz|zip|bz2|xz|zst|part|tmp|crdownload)");

  private final Path directory;
  private final List<Path> files = new ArrayList<>();

  BulkExport(Path directory) throws IOException {
    this.directory = directory;
    var visitor =
        new SimpleFileVisitor<Path>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            files.add(file);
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path path, IOException failure)
              throws IOException {
            // Every ext4 volume has this directory, and only root can read it.
            return path.endsWith("lost+found")
                ? FileVisitResult.CONTINUE
                : super.visitFileFailed(path, failure);
          }
        };
    Files.walkFileTree(directory, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, visitor);
    // macOS keeps a file's attributes in such a file.
    files.removeIf(file -> getLowerCaseName(file).startsWith("._"));
    files.sort(null);
    if (files.stream().noneMatch(BulkExport::isResourceFile)) {
      throw new InvalidRecordsException(directory, "the directory has no .ndjson file");
    }
  }

  /** Passes on the resources, in the same order in every call. */
  void readResources(ResourceHandler handler) throws IOException {
    var inventory = new ExportInventory(files.stream().filter(BulkExport::isManifest).toList());
    for (Path file : files) {
      if (isResourceFile(file)) {
        readResourceFile(file, inventory, handler);
      } else if (isManifest(file)) {
        readValues(file, (manifest, _) -> inventory.addManifest(manifest));
      } else if (UNREAD_FILE.matcher(getLowerCaseName(file)).matches()) {
        throw new InvalidRecordsException(
            file,
            "the recipe reads only .ndjson and .ndjson.gz files, so it would omit this one;"
                + " convert it, or move it out of the directory");
      }
    }
    for (String type : TYPES) {
      inventory.requireListedFiles(directory, type);
      if (inventory.countResources(type) == 0
          && files.stream().noneMatch(file -> isFileOfType(file, type))) {
        throw new InvalidRecordsException(
            directory,
            ("the export is incomplete: it has no %1$s resource;"
                    + " export them, or add an empty %1$s.ndjson if the hospital has none")
                .formatted(type));
      }
    }
    inventory.requireListedFiles(directory, "OperationOutcome");
    inventory.requireListedFiles(directory, "Bundle");
  }

  private static void readResourceFile(
      Path file, ExportInventory inventory, ResourceHandler handler) throws IOException {
    String source = file.toString();
    Set<String> failedUrls = new HashSet<>();
    readValues(
        file,
        (resource, line) -> {
          String type = getText(resource, "resourceType");
          inventory.addResource(type, resource);
          if (TYPES.contains(type) || (type.equals("Bundle") && isDeletion(resource))) {
            handler.handleResource(type, resource, source, line);
          } else if (type.isEmpty() && resource.has("eventId")) {
            trackDownload(resource, failedUrls);
          } else if (type.isEmpty() || type.equals("Bundle")) {
            throw new InvalidRecordsException(
                source, line, "expected a resource with a resourceType, or a Bundle of deletions");
          } else if (type.equals("OperationOutcome") && isError(resource)) {
            throw new InvalidRecordsException(
                source,
                line,
                "the export is incomplete: the server reports an error in this OperationOutcome;"
                    + " export it again, or remove the line if it concerns none of "
                    + TYPES);
          }
        });
    inventory.finishFile(file);
    if (!failedUrls.isEmpty()) {
      throw new InvalidRecordsException(
          file,
          ("the export is incomplete: this log has no download_complete after the"
                  + " download_request or download_error for %d files; download them again")
              .formatted(failedUrls.size()));
    }
  }

  private static void readValues(Path file, ValueHandler handler) throws IOException {
    long line = 1;
    try (InputStream input = new BufferedInputStream(Files.newInputStream(file));
        JsonParser parser =
            MAPPER.createParser(
                getLowerCaseName(file).endsWith(".gz") ? new GzipInput(file, input) : input)) {
      while (parser.nextToken() != null) {
        line = parser.currentTokenLocation().getLineNr();
        handler.handleValue(MAPPER.readTree(parser), line);
      }
    } catch (JacksonException e) {
      // Jackson's message can quote the record.
      throw e.getCause() instanceof IOException cause
          ? cause
          : new InvalidRecordsException(
              file.toString(), line, "the JSON is invalid or incomplete, in or after this line");
    }
  }

  private static boolean isManifest(Path file) {
    return getLowerCaseName(file).equals("manifest.json");
  }

  /** {@code event} is a line of the log of SMART's export clients, which may retry a download. */
  private static void trackDownload(JsonNode event, Set<String> failedUrls) {
    String url = getText(event.path("eventDetail"), "fileUrl");
    switch (getText(event, "eventId")) {
      case "kickoff" -> failedUrls.clear();
      case "download_request", "download_error" -> failedUrls.add(url);
      case "download_complete" -> failedUrls.remove(url);
      default -> {}
    }
  }

  private static boolean isDeletion(JsonNode bundle) {
    return bundle
        .path("entry")
        .valueStream()
        .allMatch(entry -> getText(entry.path("request"), "method").equals("DELETE"));
  }

  private static boolean isError(JsonNode outcome) {
    return outcome
        .path("issue")
        .valueStream()
        .anyMatch(issue -> !getText(issue, "severity").matches("information|warning|success"));
  }

  private static boolean isFileOfType(Path file, String type) {
    return isResourceFile(file) && getLowerCaseName(file).contains(type.toLowerCase(Locale.ROOT));
  }

  private static boolean isResourceFile(Path file) {
    return RESOURCE_FILE.matcher(getLowerCaseName(file)).matches();
  }

  private static String getLowerCaseName(Path file) {
    return String.valueOf(file.getFileName()).toLowerCase(Locale.ROOT);
  }
}
