"""Applies migrations FIRST to LAST (exclusive) with Django's migration executor: migrate.py DSN FIRST LAST."""

import sys
import time
import uuid

import django
import psycopg2.extensions
from django.conf import settings

options = psycopg2.extensions.parse_dsn(sys.argv[1])
settings.configure(
    USE_TZ=True,
    DATABASES={"default": {"ENGINE": "django.db.backends.postgresql", "NAME": options.pop("dbname"), "OPTIONS": options}},
)
django.setup()

from django.contrib.postgres.fields import ArrayField
from django.contrib.postgres.operations import AddIndexConcurrently, RemoveIndexConcurrently
from django.db import connection, migrations as m, models
from django.db.migrations.executor import MigrationExecutor
from django.db.migrations.state import ProjectState
from django.db.models.functions import Length
from django.utils import timezone


def create_customers(apps, _):
    customer = apps.get_model("shop", "Customer")
    customer.objects.bulk_create(customer(name=f"customer {number}") for number in range(100))


def copy_note_lengths(apps, _):
    apps.get_model("shop", "Order").objects.update(new_note=Length("comment"))


MIGRATIONS = [
    [m.CreateModel("Order", [
        ("id", models.BigIntegerField(primary_key=True)), ("amount", models.IntegerField(null=True)),
        ("quantity", models.SmallIntegerField(null=True)), ("note", models.CharField(max_length=10, null=True)),
    ])],
    [m.CreateModel("Customer", [("id", models.AutoField(primary_key=True)), ("name", models.CharField(max_length=20))])],
    [m.RunPython(create_customers)],
    [m.AddField("Order", "customer", models.ForeignKey("shop.Customer", models.CASCADE, null=True, default=1))],
    [m.AddField("Customer", "is_active", models.BooleanField(default=True))],
    [m.AddField("Order", "created", models.DateTimeField(null=True, default=timezone.now))],
    [m.AlterField("Order", "note", models.CharField(max_length=200, null=True))],
    [m.AlterField("Order", "note", models.TextField(null=True))],
    [m.AlterField("Order", "quantity", models.BigIntegerField(null=True))],
    [m.RenameField("Order", "note", "comment")],
    [m.RenameField("Order", "amount", "total")],
    [m.AddIndex("Order", models.Index(fields=["quantity"], name="by_quantity"))],
    [AddIndexConcurrently("Order", models.Index(fields=["created"], name="by_creation"))],
    [m.AddField("Customer", "token", models.UUIDField(default=uuid.uuid4))],
    [m.AddField("Order", "details", models.JSONField(null=True, default=dict))],
    [m.AddField("Customer", "scores", ArrayField(models.IntegerField(), default=list))],
    [m.AlterField("Customer", "name", models.CharField(max_length=20, null=True)), m.RunSQL("UPDATE shop_customer SET name = NULL WHERE id = 5")],
    [m.AlterUniqueTogether("Customer", {("name", "token")})],
    [m.CreateModel("Tag", [("label", models.SlugField(primary_key=True))]), m.RunSQL("INSERT INTO shop_tag VALUES ('new')")],
    [m.AddField("Customer", "tags", models.ManyToManyField("shop.Tag"))],
    [m.RunSQL("INSERT INTO shop_customer_tags (customer_id, tag_id) SELECT id, 'new' FROM shop_customer")],
    [m.AlterField("Customer", "id", models.BigAutoField(primary_key=True))],
    [m.RenameModel("Customer", "Client")],
    [m.AlterModelTable("Tag", "shop_label")],
    [m.AlterField("Order", "quantity", models.DecimalField(max_digits=12, decimal_places=2, null=True))],
    [m.RemoveField("Client", "is_active"), m.RunSQL("INSERT INTO shop_client (token, scores) VALUES (gen_random_uuid(), '{1}')")],
    [m.AddField("Order", "new_note", models.IntegerField(null=True))],
    [m.RunPython(copy_note_lengths)],
    [m.RemoveField("Order", "details"), m.RenameField("Order", "new_note", "details")],
    [m.AlterField("Client", "name", models.CharField(max_length=15, default="unknown"))],
    [m.AddConstraint("Order", models.UniqueConstraint(fields=["id", "total"], name="unique_total"))],
    [RemoveIndexConcurrently("Order", "by_creation")],
    [m.RemoveField("Client", "tags"), m.DeleteModel("Tag")],
]

state = ProjectState()
for number, operations in enumerate(MIGRATIONS[: int(sys.argv[3])]):
    migration = m.Migration(f"{number:04}", "shop")
    migration.operations = operations
    migration.atomic = not isinstance(operations[0], (AddIndexConcurrently, RemoveIndexConcurrently))
    if number < int(sys.argv[2]):
        state = migration.mutate_state(state)
    else:
        # The writers lock shop_order and then its customer. A migration that locks them in the opposite order can deadlock.
        if number > 0 and migration.atomic and any(operation.references_model(name, "shop") for operation in operations for name in ("Customer", "Client")):
            migration.operations = [m.RunSQL("LOCK TABLE shop_order"), *operations]
        state = MigrationExecutor(connection).apply_migration(state, migration)
        time.sleep(0.1)
