package dev.surety.cli.processors;

import dev.surety.sdk.Event;
import dev.surety.sdk.MigrationContext;
import dev.surety.sdk.Obligation;
import dev.surety.sdk.Processor;
import dev.surety.sdk.ProcessorContext;
import dev.surety.sdk.ProcessorSpec;
import dev.surety.sdk.StartPosition;
import dev.surety.sdk.StateChange;
import dev.surety.sdk.StateKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Releases whose state classes differ. The event {@code usage} adds a price, which it reads from
 * the file in its data, and {@code close} opens the next invoice.
 */
public abstract class InvoiceProcessor implements Processor {
  record Invoice(int number, long cents) {}

  record InvoiceWithFee(int number, long cents, @Nullable Boolean feeCharged) {}

  private static final StateKey<Invoice> INVOICE = StateKey.of("invoice", Invoice.class);
  private static final StateKey<InvoiceWithFee> INVOICE_WITH_FEE =
      StateKey.of("invoice", InvoiceWithFee.class);
  private static final StateKey<Long> TOTAL = StateKey.of("total", Long.class);

  @ProcessorSpec(id = "invoices", start = StartPosition.EARLIEST)
  public static final class Plain1 extends InvoiceProcessor {}

  @ProcessorSpec(id = "invoices", start = StartPosition.EARLIEST, version = 2)
  public static final class Fee2 extends InvoiceProcessor {
    @Override
    public void process(Event event, ProcessorContext context) throws IOException {
      processWithFee(event, context);
    }
  }

  @ProcessorSpec(id = "invoices", start = StartPosition.EARLIEST, version = 3)
  public static final class Plain3 extends InvoiceProcessor {}

  @ProcessorSpec(id = "invoices", start = StartPosition.EARLIEST, version = 4)
  public static final class Fee4 extends InvoiceProcessor {
    @Override
    public void process(Event event, ProcessorContext context) throws IOException {
      processWithFee(event, context);
    }
  }

  @ProcessorSpec(id = "invoices", start = StartPosition.EARLIEST, version = 2, stateVersion = 2)
  public static final class Undeclared2 extends InvoiceProcessor {}

  @ProcessorSpec(
      id = "invoices",
      start = StartPosition.EARLIEST,
      version = 2,
      stateVersion = 2,
      onStateVersionChange = StateChange.MIGRATE)
  public static final class Migrating2 extends InvoiceProcessor {
    @Override
    public void migrateState(MigrationContext context) {
      context.get(INVOICE).ifPresent(invoice -> context.set(TOTAL, invoice.cents()));
      context.remove(INVOICE);
    }

    @Override
    public void process(Event event, ProcessorContext context) throws IOException {
      context.set(TOTAL, context.get(TOTAL).orElse(0L) + readPrice(event));
    }
  }

  @Override
  public void process(Event event, ProcessorContext context) throws IOException {
    Invoice invoice = context.get(INVOICE).orElse(new Invoice(1, 0));
    context.set(
        INVOICE,
        event.type().equals("close")
            ? new Invoice(invoice.number() + 1, 0)
            : new Invoice(invoice.number(), invoice.cents() + readPrice(event)));
  }

  /** Charges one fee for each invoice. */
  static void processWithFee(Event event, ProcessorContext context) throws IOException {
    InvoiceWithFee invoice = context.get(INVOICE_WITH_FEE).orElse(new InvoiceWithFee(1, 0, null));
    if (invoice.feeCharged() == null) {
      var payload = Map.of("event_id", "fee" + invoice.number());
      context.recordObligation(Obligation.of("instant", "target", payload));
    }
    long cents = invoice.cents() + readPrice(event);
    context.set(INVOICE_WITH_FEE, new InvoiceWithFee(invoice.number(), cents, true));
  }

  static long readPrice(Event event) throws IOException {
    return Long.parseLong(Files.readString(Path.of(event.dataAs(String.class))));
  }
}
